// One case: its alerts, its history, and all that an analyst can do to it.

import { address, call, get, isPassing, me, newChange, patiently } from "./api.js";
import { button, byId, html, link, show, span, table } from "./dom.js";
import { count, dateTime, percent } from "./format.js";
import { onSubmit } from "./forms.js";
import { load } from "./loading.js";
import { severityOf } from "./records.js";

const ALERTS_A_PAGE = 50;

/** For each change that may or may not have been made, the headers with which it can be repeated. */
const unconfirmed = new Map();

export const casePage = {
  name: "case",
  open: (params) => showCase(byId("one-case"), params.get("id")),
};

export const statusOf = ({ status }) => status.replace("_", " ");

/** Makes a change once, however often it has to be sent. */
export async function change(method, path, fields, headers = {}) {
  const body = fields && JSON.stringify(fields);
  const name = `${path} ${body}`;
  if (!unconfirmed.has(name)) unconfirmed.set(name, await newChange());
  try {
    const answer = await patiently(() => call(method, path, body, undefined, { ...headers, ...unconfirmed.get(name) }));
    unconfirmed.delete(name);
    return answer;
  } catch (problem) {
    if (!isPassing(problem)) unconfirmed.delete(name);
    throw problem;
  }
}

export function showCase(card, id, onShown = () => {}, complaint = false) {
  const path = `v1/cases/${encodeURIComponent(id)}`;
  card.dataset.id = id;
  load(card, async () => {
    const [one, alerts, history, { lists }] = await Promise.all(
      [get(path), get(address(`${path}/alerts`, { limit: ALERTS_A_PAGE })), historyOf(path), get("v1/lists")]);
    const offset = alerts.alerts[0]?.offset;
    const newest = offset === undefined ? {} : await get(`v1/alerts/${offset}`).catch(() => ({}));
    onShown(one);
    const showAgain = (why) => card.dataset.id === String(id) && showCase(card, id, onShown, why);
    return [heading(one, newest.window), alertsOf(one, path, alerts), work(one, path, history, lists, complaint, showAgain)];
  });
}

async function historyOf(path, after) {
  const { history, next } = await get(address(`${path}/history`, { after }));
  return next === undefined ? history : [...history, ...(await historyOf(path, next))];
}

const heading = (one, window) => [
  html("h2", {}, span("key", one.key), severityOf(one), span(`aside pill ${one.status}`, statusOf(one))),
  html("p", { class: "note" }, `Case ${one.id}, opened ${dateTime(one.opened_at)}`),
  html("p", { class: "links" },
    Boolean(window) && link("investigate", { stream: window.stream, column: window.column, value: one.key }, "Investigate this key"),
    link("search", { key: one.key }, "All its alerts"),
    link("cases", { key: one.key, status: "all" }, "All its cases"),
    link("case", { id: one.id }, "Link to this case")),
];

function alertsOf(one, path, first) {
  const holder = html("div", { class: "case-alerts" });
  const turn = (before) => load(holder, async () => page(await get(address(`${path}/alerts`, { before, limit: ALERTS_A_PAGE })), before));
  const page = ({ alerts, next }, before) => [
    table(["window's end", "rule", "probability"], alerts.map((alert) => [
      "offset" in alert ? link("alert", { offset: alert.offset }, dateTime(alert.end)) : `${dateTime(alert.end)} (expired)`,
      `${alert.rule} v${alert.version}`,
      percent(alert.probability),
    ])),
    (before !== undefined || next !== undefined) && html("p", { class: "actions" },
      before !== undefined && button("Newest", () => turn()),
      next !== undefined && button("Older", () => turn(next))),
  ];
  show(holder, page(first));
  return one.alerts > 0 && [html("h3", {}, count(one.alerts, "alert")), holder];
}

function deed(edit) {
  const deeds = [
    "status" in edit && (edit.status === "open" ? "opened it" : `closed it as ${edit.status === "fraud" ? "fraud" : "a false alarm"}`),
    "assignee" in edit && `assigned it to ${edit.assignee ?? "nobody"}`,
    "list" in edit && `put the key on ${edit.list}`,
  ].filter(Boolean);
  return html("div", { class: "deed" },
    html("p", {}, html("b", {}, edit.by), " ", html("bdi", {}, deeds.join(" and ") || "commented"), " ", span("note", dateTime(edit.at))),
    "comment" in edit && html("blockquote", {}, edit.comment));
}

function work(one, path, history, lists, complaint, showAgain) {
  const draft = `comment/${one.id}`;
  const comment = html("textarea", { "aria-label": "Comment", placeholder: "A comment, by itself or with a verdict", maxlength: 4000,
    oninput: () => sessionStorage.setItem(draft, comment.value) }, sessionStorage.getItem(draft) ?? "");
  const problem = html("div", { class: "problem", role: "alert" }, complaint);

  async function act(task) {
    area.inert = true;
    try {
      await task();
      showAgain(false);
    } catch (failure) {
      area.inert = false;
      if (failure.status === 412) showAgain("Somebody has changed this case meanwhile, so your change was not made. This is how it now stands.");
      else show(problem, `${isPassing(failure) ? "This was not confirmed, and is safe to repeat" : "Nothing was changed"}: ${failure.detail}.`);
    }
  }
  const seen = { "If-Match": one.etag };
  const assign = (assignee) => act(() => change("PATCH", path, { assignee: assignee || null }, seen));
  const withComment = (fields, headers) => act(async () => {
    await change("PATCH", path, { ...fields, comment: comment.value.trim() || undefined }, headers);
    sessionStorage.removeItem(draft);
  });
  const decide = (title, status) => button(title, () => withComment({ status }, seen));

  const assignment = html("form", { class: "actions" },
    html("input", { name: "assignee", "aria-label": "Assigned to", placeholder: "nobody", maxlength: 200, autocapitalize: "off", value: one.assignee ?? "" }),
    html("button", {}, "Assign"),
    one.assignee !== me.user && button("Take it", () => assign(me.user)));
  onSubmit(assignment, ({ assignee }) => assign(assignee.trim()));

  const mayWork = me.rights.includes("cases");
  const area = html("div", {},
    html("h3", {}, "Assigned to"), mayWork ? assignment : html("p", {}, one.assignee ?? "nobody"),
    html("h3", {}, "History"), html("div", { "data-empty": "Nobody has worked on it yet." }, history.map(deed)),
    problem,
    mayWork && [comment, html("p", { class: "actions" },
      button("Comment", () => (comment.value.trim() ? withComment() : comment.focus())),
      one.status === "open" && [decide("Close as fraud", "fraud"), decide("Close as a false alarm", "false_alarm")],
      one.status !== "open" && decide("Reopen", "open"),
      one.status === "fraud" && decide("It was a false alarm", "false_alarm"),
      one.status === "false_alarm" && decide("It was fraud", "fraud"))],
    me.rights.includes("rules") && [html("h3", {}, "Put the key on a list"), html("p", { class: "actions" },
      lists.map(({ name }) => button(name, () => act(() => change("PUT", `${path}/lists/${name}`)))),
      lists.length === 0 && link("lists", {}, "Create a list first"))]);
  return area;
}
