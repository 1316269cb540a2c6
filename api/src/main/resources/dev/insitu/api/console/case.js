// One case: its alerts, its history, and all that an analyst can do to it.

import { address, callOnce, get, isPassing, me, patiently } from "./api.js";
import { barsNow, offerToLiftBars, withdrawOffers } from "./bars.js";
import { commentBox, releaseCommentBox } from "./comment-box.js";
import { button, byId, html, link, show, span, table } from "./dom.js";
import { widthOf } from "./events.js";
import { fetchEvidence } from "./evidence.js";
import { count, dateTime, percent } from "./format.js";
import { onSubmit } from "./forms.js";
import { load, setBusy } from "./loading.js";
import { announce } from "./notices.js";
import { severityOf } from "./records.js";
import { patch, pathOfCase } from "./verdicts.js";

export const NOBODY = "nobody";

const ALERTS_A_PAGE = 50;
// A card of this width has room for a column of the second width beside the evidence.
const TWO_COLUMNS = 860;
const WORK_COLUMN = 320;
const REFUSED = "Somebody has changed this case meanwhile or commented on it, or an alert has joined it or been revised, so your change was not made.";
const OVERTAKEN = "Your change was made, but somebody has changed this case again since.";

// For each card, how to give its case a verdict.
const judges = new WeakMap();

/** Closes the open case that the card shows, as its button would. Resolves to whether it did, and the card must then show something anew. */
export const judge = async (card, status) => !card.ariaBusy && Boolean(await judges.get(card)?.(status));

export const casePage = {
  name: "case",
  open: (params) => showCase(byId("one-case"), params.get("id")),
};

export const statusOf = ({ status }) => status.replace("_", " ");

/** `onKnown` gets each newer state of the case, and whether the card shows that state. */
export function showCase(card, id, onKnown = () => {}, complaint = false) {
  const path = pathOfCase(id);
  const isInSight = () => card.dataset.id === String(id) && card.checkVisibility();

  /** Shows how the case stands after a change, or tells the outcome wherever the user has gone since. */
  async function conclude(one, trouble) {
    const wasInSight = isInSight();
    if (wasInSight) await showCase(card, id, onKnown, trouble);
    else get(path).then(onKnown, () => {});
    if (!wasInSight || (trouble && !isInSight())) {
      announce(link("case", { id }, `Case ${id} of ${one.key}`), trouble || "Your change was made.", Boolean(trouble));
    }
  }

  if (card.dataset.id !== String(id)) releaseCommentBox(card);
  card.dataset.id = id;
  judges.delete(card);
  return load(card, async (isWanted, outdatedIf) => {
    // The case is read first, so that its tag covers no alert that the list lacks.
    const one = await get(path);
    const [alerts, history, { lists }] = await Promise.all(
      [get(address(`${path}/alerts`, { limit: ALERTS_A_PAGE })), historyOf(path), get("v1/lists")]);
    const offset = alerts.alerts[0]?.offset;
    const newest = offset === undefined ? undefined : await fetchEvidence(offset).catch(() => undefined);
    if (!isWanted()) return false;
    onKnown(one, true);
    withdrawOffers(one);
    outdatedIf(async () => (await get(path)).etag !== one.etag);
    const { area, close } = work(card, one, path, history, lists, complaint, { isInSight, conclude, onClosed: onKnown });
    judges.set(card, close);
    const isWide = widthOf(card) >= TWO_COLUMNS;
    const evidence = newest && html("div", { class: "case-evidence" },
      html("h3", {}, `Its newest alert, of ${newest.alert.rule}: ${percent(newest.alert.probability)}`),
      newest.drawIn(widthOf(card) - (isWide ? WORK_COLUMN : 0)));
    return [heading(one, newest?.window),
      html("div", { class: isWide ? "case-columns" : false }, area, html("div", {}, evidence ?? false, alertsOf(one, path, alerts)))];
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

function work(card, one, path, history, lists, complaint, { isInSight, conclude, onClosed }) {
  const { box: comment, noteSent, noteSaved } = commentBox(card, path, one, history);
  const problem = html("div", { class: "problem", role: "alert" }, complaint);

  /** The task gives the case as it stands afterwards, which should have the wanted fields. Resolves to whether it has. */
  async function act(task, wanted = {}, onDone = () => conclude(one)) {
    if (area.ariaBusy || card.ariaBusy) return false;
    setBusy(area, true);
    try {
      const now = await task();
      const isOvertaken = Object.entries(wanted).some(([name, value]) => now[name] !== value);
      if (wanted.status) offerToLiftBars(now);
      if (isOvertaken) conclude(one, OVERTAKEN);
      else onDone(now);
      return !isOvertaken;
    } catch (failure) {
      setBusy(area, false);
      const trouble = `${isPassing(failure) ? "This was not confirmed, and is safe to repeat" : "Nothing was changed"}: ${failure.detail}.`;
      if (failure.status === 412) conclude(one, REFUSED);
      else if (isInSight() && area.isConnected) show(problem, trouble);
      else conclude(one, trouble);
    }
  }
  const assign = (assignee) => act(() => patch(path, { assignee }, one.etag), { assignee });
  const withComment = (fields, etag, onDone) => act(async () => {
    const text = comment.value.trim() || undefined;
    if (text) noteSent(text);
    const now = await patch(path, { ...fields, comment: text }, etag);
    if (text) noteSaved(text);
    return now;
  }, fields, onDone);
  const decide = (title, status) => button(title, () =>
    (one.status === "open" || confirm(`This case is closed as ${statusOf(one)}. Change that?`)) && withComment({ status }, one.etag));
  // A verdict keeps its place once it is given, so that a second click hits nothing else.
  const verdict = (words, status) => (one.status === status ? html("button", { disabled: "" }, `Closed as ${words}`)
    : decide(`${one.status === "open" ? "Close as" : "It was"} ${words}`, status));

  const assignment = html("form", { class: "actions" },
    html("input", { name: "assignee", "aria-label": "Assigned to", placeholder: "nobody", autocapitalize: "off", value: one.assignee ?? "" }),
    html("button", {}, "Assign"),
    one.assignee !== me.user && button("Take it", () => assign(me.user)));
  onSubmit(assignment, async (given) => {
    const name = given.assignee.trim();
    if (["", NOBODY].includes(name.toLowerCase())) assign(null);
    else if ((await hasHadCases(name)) || confirm(`No case is assigned to “${name}”. Is that name right?`)) assign(name);
  });

  const mayWork = me.rights.includes("cases");
  const area = html("div", {},
    mayWork && [html("p", { class: "actions" },
      verdict("fraud", "fraud"), verdict("a false alarm", "false_alarm"),
      one.status !== "open" && decide("Reopen", "open")),
    comment, html("p", { class: "actions" }, button("Comment", () => (comment.value.trim() ? withComment() : comment.focus())))],
    problem,
    html("h3", {}, "Assigned to"), mayWork ? assignment : html("p", {}, one.assignee ?? NOBODY),
    html("h3", {}, "History"), html("div", { "data-empty": "Nobody has worked on it yet." }, history.map(deed)),
    lists.length > 0 && [html("h3", {}, "Lists"), barsNow(one)],
    me.rights.includes("rules") && [html("h3", {}, "Put the key on a list"), html("p", { class: "actions" },
      lists.map(({ name }) => button(name, () => act(() => callOnce("PUT", `${path}/lists/${name}`)))),
      lists.length === 0 && link("lists", {}, "Create a list first"))]);
  const close = (status) => one.status === "open" && withComment({ status }, one.etag, onClosed);
  return { area, close };
}

const hasHadCases = async (assignee) => assignee === me.user ||
  patiently(() => get(address("v1/cases", { assignee, limit: 1 }))).then(({ cases }) => cases.length > 0, () => false);
