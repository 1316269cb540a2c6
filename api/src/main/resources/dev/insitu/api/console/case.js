// One case: its alerts, its history, and all that an analyst can do to it.

import { address, call, callOnce, get, isPassing, me, newChange, patiently } from "./api.js";
import { button, byId, html, link, show, span, table } from "./dom.js";
import { count, dateTime, percent } from "./format.js";
import { onSubmit } from "./forms.js";
import { load } from "./loading.js";
import { announce } from "./notices.js";
import { severityOf } from "./records.js";

const ALERTS_A_PAGE = 50;
const REFUSED = "Somebody has changed this case meanwhile or commented on it, or an alert has joined it or been revised, so your change was not made.";
const OVERTAKEN = "Your change was made, but somebody has changed this case again since.";

export const casePage = {
  name: "case",
  open: (params) => showCase(byId("one-case"), params.get("id")),
};

export const statusOf = ({ status }) => status.replace("_", " ");

/**
 * Edits a case once, however often that has to be sent. An edit that may or may not have been made
 * keeps its identity through a reload, for as long as it is asked of the same state of the case.
 */
async function patch(path, fields, etag) {
  const body = JSON.stringify(fields);
  const name = unconfirmed(path, fields, etag);
  const identity = JSON.parse(sessionStorage.getItem(name)) ?? (await newChange());
  sessionStorage.setItem(name, JSON.stringify(identity));
  try {
    const answer = await patiently(() => call("PATCH", path, body, undefined, { ...identity, ...(etag && { "If-Match": etag }) }));
    sessionStorage.removeItem(name);
    return answer;
  } catch (problem) {
    if (!isPassing(problem)) sessionStorage.removeItem(name);
    throw problem;
  }
}

const unconfirmed = (path, fields, etag = "") => `unconfirmed/${path} ${etag} ${JSON.stringify(fields)}`;

/** A comment's draft. It ends once the history shows that it was saved, even if no answer said so. */
function draftOf(path, id, history) {
  const [textKey, sentKey] = [`comment/${id}`, `sent comment/${id}`];
  const draft = {
    get: () => sessionStorage.getItem(textKey) ?? "",
    set: (text) => sessionStorage.setItem(textKey, text),
    noteSent: (comment) => sessionStorage.setItem(sentKey, JSON.stringify({ comment, edits: history.length })),
    noteSaved(comment) {
      if (draft.get().trim() === comment) sessionStorage.removeItem(textKey);
      sessionStorage.removeItem(sentKey);
      sessionStorage.removeItem(unconfirmed(path, { comment }));
    },
  };
  const sent = JSON.parse(sessionStorage.getItem(sentKey));
  if (sent && history.slice(sent.edits).some(({ by, comment }) => by === me.user && comment === sent.comment)) draft.noteSaved(sent.comment);
  return draft;
}

export function showCase(card, id, onShown = () => {}, complaint = false) {
  const path = `v1/cases/${encodeURIComponent(id)}`;
  const isInSight = () => card.dataset.id === String(id) && card.checkVisibility();

  /** Shows how the case stands after a change, or tells the outcome wherever the user has gone since. */
  async function conclude(one, trouble) {
    const wasInSight = isInSight();
    if (wasInSight) await showCase(card, id, onShown, trouble);
    else get(path).then(onShown, () => {});
    if (!wasInSight || (trouble && !isInSight())) {
      announce(link("case", { id }, `Case ${id} of ${one.key}`), trouble || "Your change was made.", Boolean(trouble));
    }
  }

  card.dataset.id = id;
  return load(card, async (isWanted, outdatedIf) => {
    // The case is read first, so that its tag covers no alert that the list lacks.
    const one = await get(path);
    const [alerts, history, { lists }] = await Promise.all(
      [get(address(`${path}/alerts`, { limit: ALERTS_A_PAGE })), historyOf(path), get("v1/lists")]);
    const offset = alerts.alerts[0]?.offset;
    const newest = offset === undefined ? {} : await get(`v1/alerts/${offset}`).catch(() => ({}));
    onShown(one);
    outdatedIf(async () => (await get(path)).etag !== one.etag);
    return [heading(one, newest.window), alertsOf(one, path, alerts), work(one, path, history, lists, complaint, { isInSight, conclude })];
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

function work(one, path, history, lists, complaint, { isInSight, conclude }) {
  const draft = draftOf(path, one.id, history);
  const comment = html("textarea", { "aria-label": "Comment", placeholder: "A comment, by itself or with a verdict",
    oninput: () => draft.set(comment.value) }, draft.get());
  const problem = html("div", { class: "problem", role: "alert" }, complaint);

  /** The task gives the case as it stands afterwards, which should have the wanted fields. */
  async function act(task, wanted = {}) {
    area.inert = true;
    try {
      const now = await task();
      conclude(one, Object.entries(wanted).some(([name, value]) => now[name] !== value) && OVERTAKEN);
    } catch (failure) {
      area.inert = false;
      const trouble = `${isPassing(failure) ? "This was not confirmed, and is safe to repeat" : "Nothing was changed"}: ${failure.detail}.`;
      if (failure.status === 412) conclude(one, REFUSED);
      else if (isInSight() && area.isConnected) show(problem, trouble);
      else conclude(one, trouble);
    }
  }
  const assign = (assignee) => act(() => patch(path, { assignee }, one.etag), { assignee });
  const withComment = (fields, etag) => act(async () => {
    const text = comment.value.trim() || undefined;
    if (text) draft.noteSent(text);
    const now = await patch(path, { ...fields, comment: text }, etag);
    if (text) draft.noteSaved(text);
    return now;
  }, fields);
  const decide = (title, status) => button(title, () =>
    (one.status === "open" || confirm(`This case is closed as ${statusOf(one)}. Change that?`)) && withComment({ status }, one.etag));
  // A verdict keeps its place once it is given, so that a second click hits nothing else.
  const verdict = (words, status) => (one.status === status ? html("button", { disabled: "" }, `Closed as ${words}`)
    : decide(`${one.status === "open" ? "Close as" : "It was"} ${words}`, status));

  const assignment = html("form", { class: "actions" },
    html("input", { name: "assignee", "aria-label": "Assigned to", placeholder: "nobody", autocapitalize: "off", value: one.assignee ?? "" }),
    html("button", {}, "Assign"),
    one.assignee !== me.user && button("Take it", () => assign(me.user)));
  onSubmit(assignment, ({ assignee }) => assign(assignee.trim() || null));

  const mayWork = me.rights.includes("cases");
  const area = html("div", {},
    html("h3", {}, "Assigned to"), mayWork ? assignment : html("p", {}, one.assignee ?? "nobody"),
    html("h3", {}, "History"), html("div", { "data-empty": "Nobody has worked on it yet." }, history.map(deed)),
    problem,
    mayWork && [comment, html("p", { class: "actions" },
      button("Comment", () => (comment.value.trim() ? withComment() : comment.focus())),
      verdict("fraud", "fraud"), verdict("a false alarm", "false_alarm"),
      one.status !== "open" && decide("Reopen", "open"))],
    me.rights.includes("rules") && [html("h3", {}, "Put the key on a list"), html("p", { class: "actions" },
      lists.map(({ name }) => button(name, () => act(() => callOnce("PUT", `${path}/lists/${name}`)))),
      lists.length === 0 && link("lists", {}, "Create a list first"))]);
  return area;
}
