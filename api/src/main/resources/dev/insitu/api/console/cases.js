// The queue of cases, with the chosen one beside it.

import { address, callOnce, get, isPassing, me } from "./api.js";
import { offerToLiftBars } from "./bars.js";
import { NOBODY, judge, showCase, statusOf } from "./case.js";
import { beginComment, releaseCommentBox } from "./comment-box.js";
import { button, byId, go, html, link, remember, show, span } from "./dom.js";
import { exportAll } from "./export.js";
import { amount, count, dateTime, percent, some } from "./format.js";
import { fillForm, hasStrayMarks, offerWithoutSeparators, onSubmit, paramsOf, readForm, submitEdits, warnOfStrayMarks } from "./forms.js";
import { load, unload } from "./loading.js";
import { announce } from "./notices.js";
import { followPrecision, refreshPrecision } from "./precision.js";
import { listenToKeys } from "./queue-keys.js";
import { markRow, openBeside, severityOf } from "./records.js";
import { closeAll } from "./verdicts.js";

const PAGE = 50;
const FIRST = "first";

const form = byId("cases-form");
const beside = byId("found-case");
let filters;
// By id, each case as its row shows it.
let inRows = new Map();
// By id, the tag of each case as the analyst has seen it: in the list at first, and then on its card.
let seenTags = new Map();
// By id, the seen tag that each ticked case had when it was ticked. Only that state may be closed.
const tickedTags = new Map();
// The place at which the next page begins, and what shows a case of this page.
let following;
let choose;

const rowsShown = () => [...byId("cases").querySelectorAll("a.row")];
const ticked = () => [...byId("cases").querySelectorAll("input:checked")];

const QUEUE = {
  /** Past the last row it turns the page. Says whether another case is shown. */
  move(by) {
    if (byId("cases").inert) return false;
    const rows = rowsShown();
    const row = rows[Math.max(0, rows.findIndex(({ dataset }) => dataset.offset === beside.dataset.id) + by)];
    if (row?.dataset.offset === beside.dataset.id) return false;
    if (row) choose(row.dataset.offset);
    else if (following !== undefined) go("cases", { ...filters, before: following, id: FIRST });
    return Boolean(row) || following !== undefined;
  },
  toggle: () => byId("cases").querySelector("li:has([aria-current]) input")?.click(),
  comment: () => me.rights.includes("cases") && beginComment(beside),
  /** It stays with a case that the analyst has begun to write about meanwhile. */
  async close(status) {
    const { id } = beside.dataset;
    if (!(await judge(beside, status)) || beside.dataset.id !== id) return;
    if (beside.querySelector("[name]:focus") || !QUEUE.move(1)) showCase(beside, id, updateRow);
  },
};

export const casesPage = {
  name: "cases",
  title: "Cases",
  start() {
    onSubmit(form, (given) => go("cases", given));
    byId("cases-export").addEventListener("click", () =>
      submitEdits(form) && exportAll(sourceOf(readForm(form)), queryOf(readForm(form)), "cases.csv", byId("cases-export"), byId("cases-export-state")));
    byId("my-cases").href = address("#cases", { assignee: me.user });
    show(byId("assignees"), [me.user, NOBODY].map((value) => html("option", { value })));
    followPrecision();
    show(byId("cases-keys"), listenToKeys(QUEUE, me.rights, () => beside.checkVisibility()));
    byId("cases-together").hidden = !me.rights.includes("cases");
    byId("cases-all").addEventListener("change", ({ target }) => {
      for (const box of byId("cases").querySelectorAll("input:enabled")) box.checked = target.checked;
      showTicked();
    });
    byId("cases").addEventListener("change", showTicked);
    for (const one of byId("cases-together").querySelectorAll("button")) one.addEventListener("click", () => closeTicked(one.value));
  },
  open(params) {
    filters = paramsOf(form, params);
    fillForm(form, params);
    warnOfStrayMarks(form, "cases", params, "key");
    show(byId("cases-export-state"));
    show(byId("cases-problem"));
    load(byId("cases"), (...loading) => results(filters, params.get("before"), ...loading)).then(() => {
      if (params.get("id") === FIRST && !beside.dataset.id && !QUEUE.move(1) && !byId("cases").ariaBusy) unload(beside);
    });
    delete beside.dataset.id;
    releaseCommentBox(beside);
    if (!params.has("id")) unload(beside);
    // The card stays busy until the page has its first case, and takes a comment for that meanwhile.
    else if (params.get("id") === FIRST) load(beside, () => new Promise(() => {}));
    else if (beside.checkVisibility()) showCase(beside, params.get("id"), updateRow);
    else location.replace(address("#case", { id: params.get("id") }));
  },
};

const sourceOf = ({ order }) => (order === "newest" ? "v1/cases" : "v1/queue");

const queryOf = ({ order, status, assignee, ...others }) => ({
  ...others,
  status: status === "all" ? undefined : status || "open",
  ...(assignee === NOBODY ? { unassigned: true } : { assignee }),
});

async function fetchPage(asked, before, isWanted) {
  const cases = [];
  let next = before;
  // A page can be short before the end, if few cases match.
  do {
    const page = await get(address(sourceOf(asked), { ...queryOf(asked), before: next, limit: PAGE - cases.length }));
    cases.push(...page.cases);
    next = page.next;
  } while (next !== undefined && cases.length < PAGE && isWanted());
  return { cases, next };
}

/** A change that the rows show already, such as the user's own, does not count. Nor do the later cases that move up for it. */
function hasChanged(first, now) {
  const reach = first.next === undefined ? now.cases.length : now.cases.findLastIndex(({ id }) => inRows.has(id)) + 1;
  return now.cases.slice(0, reach).some(({ id, etag }) => inRows.get(id)?.etag !== etag) ||
    first.cases.some(({ id, etag }) => inRows.get(id)?.etag === etag && !now.cases.some((one) => one.id === id));
}

async function results(asked, before, isWanted, outdatedIf) {
  const ahead = async () => (before === null ? [] : (await fetchPage(asked, null, isWanted)).cases.map(({ id }) => id));
  const [{ cases, next }, wereAhead] = await Promise.all([fetchPage(asked, before, isWanted), ahead()]);
  if (!isWanted()) return false;
  inRows = new Map(cases.map((one) => [one.id, one]));
  seenTags = new Map(cases.map(({ id, etag }) => [id, etag]));
  tickedTags.clear();
  following = next;
  outdatedIf(async () => hasChanged({ cases, next }, await fetchPage(asked, before, isWanted)) ||
    (await ahead()).some((id) => !wereAhead.includes(id) && !inRows.has(id)));
  choose = (id) => {
    remember("cases", { ...asked, before, id });
    markRow(list, id);
    keepInSight(list);
    showCase(beside, id, updateRow);
  };
  const list = html("ol", { class: "list", "data-empty": "No case matches." }, cases.map((one) => html("li", {},
    me.rights.includes("cases") &&
      html("input", { type: "checkbox", value: one.id, "aria-label": `Select ${one.key}`, disabled: one.status !== "open" && "" }),
    html("a", { class: "row", href: address("#case", { id: one.id }), "data-offset": one.id, onclick: openBeside(beside, () => choose(one.id)) },
      cells(one)))));
  markRow(list, beside.dataset.id);
  requestAnimationFrame(() => {
    keepInSight(list);
    showTicked();
  });
  const [start, onward] = asked.order === "newest" ? ["Newest", "Older"] : ["Worst", "Next"];
  const mayOpen = cases.length > 0 ? cases.every(({ status }) => status !== "open") : !hasStrayMarks(asked.key);
  return [list,
    html("p", { class: "links" },
      cases.length === 0 && offerWithoutSeparators("cases", asked, "key"),
      before !== null && link("cases", asked, start),
      next !== undefined && link("cases", { ...asked, before: next }, onward)),
    Boolean(asked.key) && mayOpen && me.rights.includes("cases") && opener(asked.key)];
}

/** Scrolls the list, and never the page, in which the case is being read. */
function keepInSight(list) {
  const row = list.querySelector("[aria-current]")?.getBoundingClientRect();
  const { top, bottom } = list.getBoundingClientRect();
  if (row) list.scrollTop += Math.min(0, row.top - top) + Math.max(0, row.bottom - bottom);
}

function showTicked() {
  const ids = ticked().map(({ value }) => value);
  for (const [id, etag] of seenTags) {
    if (!ids.includes(String(id))) tickedTags.delete(id);
    else if (!tickedTags.has(id)) tickedTags.set(id, etag);
  }
  const chosen = ids.length;
  byId("cases-all").checked = chosen > 0 && chosen === byId("cases").querySelectorAll("input:enabled").length;
  show(byId("cases-ticked"), chosen > 0 ? `Close ${amount(chosen)} as` : "Select all");
  for (const one of byId("cases-together").querySelectorAll("button")) one.disabled = chosen === 0;
}

async function closeTicked(status) {
  const cases = [...tickedTags].map(([id, etag]) => ({ ...inRows.get(id), etag }));
  if (!confirm(`Close ${count(cases.length, "case")} as ${statusOf({ status })}?`)) return;
  byId("cases-together").inert = true;
  const left = await closeAll(cases, status, (now) => {
    updateRow(now);
    offerToLiftBars(now);
    if (beside.dataset.id === String(now.id)) showCase(beside, now.id, updateRow);
  });
  byId("cases-together").inert = false;
  const tell = byId("cases").checkVisibility() ? (...line) => byId("cases-problem").append(html("p", {}, line[0], " ", line[1])) : announce;
  show(byId("cases-problem"));
  for (const { id, key, problem } of left) {
    if (problem.status === 412) byId("cases").querySelector(`input[value="${id}"]:checked`)?.click();
    const why = problem.status === 412 ? "it has changed since you saw it, so look at it first" : problem.detail;
    tell(link("case", { id }, `Case ${id} of ${key}`), `${isPassing(problem) ? "may still be open" : "was not closed"}: ${why}.`, true);
  }
}

const cells = (one) => [
  span("key", one.key),
  span("", "probability" in one && percent(one.probability), severityOf(one), span(`pill ${one.status}`, statusOf(one))),
  span("note", one.assignee ?? "unassigned"),
  span("note", dateTime(one.opened_at)),
  span("note whole", count(one.alerts, "alert"), one.alerts > 0 && ` of ${some(one.rules.map(({ name }) => name))}`),
];

/** A changed case keeps its place, so that the next one stays under the pointer. */
function updateRow(one, isSeen = false) {
  const row = byId("cases").querySelector(`[data-offset="${one.id}"]`);
  if (row) {
    show(row, cells(one));
    inRows.set(one.id, one);
    if (isSeen) seenTags.set(one.id, one.etag);
    const box = row.previousElementSibling ?? {};
    box.disabled = one.status !== "open";
    box.checked &&= !box.disabled;
    showTicked();
  }
  refreshPrecision();
}

function opener(key) {
  const problem = span("bad");
  return html("p", { class: "actions" },
    button("Open a case for this key", () => callOnce("POST", "v1/cases", JSON.stringify({ key })).then(
      ({ id }) => go("cases", { key, status: "all", id }),
      ({ detail }) => show(problem, `${detail}.`))),
    problem);
}
