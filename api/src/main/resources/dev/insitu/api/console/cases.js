// The queue of cases, with the chosen one beside it.

import { address, callOnce, get, me } from "./api.js";
import { showCase, statusOf } from "./case.js";
import { button, byId, go, html, link, remember, show, span } from "./dom.js";
import { exportAll } from "./export.js";
import { count, dateTime, some } from "./format.js";
import { fillForm, hasStrayMarks, onSubmit, paramsOf, readForm, submitEdits, warnOfStrayMarks } from "./forms.js";
import { load, unload } from "./loading.js";
import { followPrecision, refreshPrecision } from "./precision.js";
import { markRow, openBeside, severityOf } from "./records.js";

const PAGE = 50;
const NOBODY = "nobody";

const form = byId("cases-form");
const beside = byId("found-case");
let filters;
// By id, each case as its row shows it.
let inRows = new Map();

export const casesPage = {
  name: "cases",
  title: "Cases",
  start() {
    onSubmit(form, (given) => go("cases", given));
    byId("cases-export").addEventListener("click", () =>
      submitEdits(form) && exportAll("v1/cases", queryOf(readForm(form)), "cases.csv", byId("cases-export"), byId("cases-export-state")));
    byId("my-cases").href = address("#cases", { assignee: me.user });
    show(byId("assignees"), [me.user, NOBODY].map((value) => html("option", { value })));
    followPrecision();
  },
  open(params) {
    filters = paramsOf(form, params);
    fillForm(form, params);
    warnOfStrayMarks(form, "cases", params, "key");
    show(byId("cases-export-state"));
    load(byId("cases"), (...loading) => results(filters, params.get("before"), ...loading));
    delete beside.dataset.id;
    if (!params.has("id")) unload(beside);
    else if (beside.checkVisibility()) showCase(beside, params.get("id"), updateRow);
    else location.replace(address("#case", { id: params.get("id") }));
  },
};

const queryOf = ({ status, assignee, ...others }) => ({
  ...others,
  status: status === "all" ? undefined : status || "open",
  ...(assignee === NOBODY ? { unassigned: true } : { assignee }),
});

async function fetchPage(asked, before, isWanted) {
  const cases = [];
  let next = before;
  // A page can be short before the end, if few cases match.
  do {
    const page = await get(address("v1/cases", { ...queryOf(asked), before: next, limit: PAGE - cases.length }));
    cases.push(...page.cases);
    next = page.next;
  } while (next !== undefined && cases.length < PAGE && isWanted());
  return { cases, next };
}

/** A change that the rows show already, such as the user's own, does not count. Nor do the older cases that move up for it. */
function hasChanged(first, now) {
  const oldest = first.next === undefined ? 0 : first.cases.at(-1)?.id;
  return now.cases.some(({ id, etag }) => id >= oldest && inRows.get(id)?.etag !== etag) ||
    first.cases.some(({ id, etag }) => inRows.get(id)?.etag === etag && !now.cases.some((one) => one.id === id));
}

async function results(asked, before, isWanted, outdatedIf) {
  const { cases, next } = await fetchPage(asked, before, isWanted);
  if (isWanted()) inRows = new Map(cases.map((one) => [one.id, one]));
  outdatedIf(async () => hasChanged({ cases, next }, await fetchPage(asked, before, isWanted)));
  const choose = (id) => {
    remember("cases", { ...asked, before, id });
    markRow(list, id);
    showCase(beside, id, updateRow);
  };
  const list = html("ol", { class: "list", "data-empty": "No case matches." }, cases.map((one) => html("li", {},
    html("a", { class: "row", href: address("#case", { id: one.id }), "data-offset": one.id, onclick: openBeside(beside, () => choose(one.id)) },
      cells(one)))));
  markRow(list, beside.dataset.id);
  const mayOpen = cases.length > 0 ? cases.every(({ status }) => status !== "open") : !hasStrayMarks(asked.key);
  return [list,
    html("p", { class: "links" },
      before !== null && link("cases", asked, "Newest"),
      next !== undefined && link("cases", { ...asked, before: next }, "Older")),
    Boolean(asked.key) && mayOpen && opener(asked.key)];
}

const cells = (one) => [
  span("key", one.key),
  span("", severityOf(one), span(`pill ${one.status}`, statusOf(one))),
  span("note", one.assignee ?? "unassigned"),
  span("note", dateTime(one.opened_at)),
  span("note whole", count(one.alerts, "alert"), one.alerts > 0 && ` of ${some(one.rules.map(({ name }) => name))}`),
];

/** A changed case keeps its place, so that the next one stays under the pointer. */
function updateRow(one) {
  const row = byId("cases").querySelector(`[data-offset="${one.id}"]`);
  if (row) show(row, cells(one));
  if (row) inRows.set(one.id, one);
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
