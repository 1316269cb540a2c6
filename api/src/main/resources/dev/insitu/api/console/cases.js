// The queue of cases, with the chosen one beside it.

import { address, get, me } from "./api.js";
import { change, showCase, statusOf } from "./case.js";
import { button, byId, go, html, link, remember, show, span } from "./dom.js";
import { exportAll } from "./export.js";
import { count, dateTime, some } from "./format.js";
import { fillForm, onSubmit, paramsOf } from "./forms.js";
import { load, unload } from "./loading.js";
import { followPrecision, refreshPrecision } from "./precision.js";
import { markRow, openBeside, severityOf } from "./records.js";

const PAGE = 50;
const NOBODY = "nobody";

const form = byId("cases-form");
const beside = byId("found-case");
let filters;

export const casesPage = {
  name: "cases",
  title: "Cases",
  start() {
    onSubmit(form, (given) => go("cases", given));
    byId("cases-export").addEventListener("click", () =>
      exportAll("v1/cases", queryOf(filters), "cases.csv", byId("cases-export"), byId("cases-export-state")));
    byId("my-cases").href = address("#cases", { assignee: me.user });
    show(byId("assignees"), [me.user, NOBODY].map((value) => html("option", { value })));
    followPrecision();
  },
  open(params) {
    filters = paramsOf(form, params);
    fillForm(form, params);
    show(byId("cases-export-state"));
    load(byId("cases"), (isWanted) => results(filters, params.get("before"), params.get("id"), isWanted));
    if (!params.has("id")) unload(beside);
    else if (beside.checkVisibility()) showCase(beside, params.get("id"), updateRow);
    else location.replace(address("#case", { id: params.get("id") }));
  },
};

const queryOf = ({ status, assignee, ...others }) => ({
  ...others,
  status: status === "all" ? undefined : status ?? "open",
  ...(assignee === NOBODY ? { unassigned: true } : { assignee }),
});

async function results(asked, before, chosen, isWanted) {
  const cases = [];
  let next = before;
  // A page can be short before the end, if few cases match.
  do {
    const page = await get(address("v1/cases", { ...queryOf(asked), before: next, limit: PAGE - cases.length }));
    cases.push(...page.cases);
    next = page.next;
  } while (next !== undefined && cases.length < PAGE && isWanted());
  const choose = (id) => {
    remember("cases", { ...asked, before, id });
    markRow(list, id);
    showCase(beside, id, updateRow);
  };
  const list = html("ol", { class: "list", "data-empty": "No case matches." }, cases.map((one) => html("li", {},
    html("a", { class: "row", href: address("#case", { id: one.id }), "data-offset": one.id, onclick: openBeside(beside, () => choose(one.id)) },
      cells(one)))));
  markRow(list, chosen);
  return [list,
    html("p", { class: "links" },
      before !== null && link("cases", asked, "Newest"),
      next !== undefined && link("cases", { ...asked, before: next }, "Older")),
    Boolean(asked.key) && !cases.some(({ status }) => status === "open") && opener(asked.key)];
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
  refreshPrecision();
}

function opener(key) {
  const problem = span("bad");
  return html("p", { class: "actions" },
    button("Open a case for this key", () => change("POST", "v1/cases", { key }).then(
      ({ id }) => go("cases", { key, status: "all", id }),
      ({ detail }) => show(problem, `${detail}.`))),
    problem);
}
