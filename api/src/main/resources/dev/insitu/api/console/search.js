// Searches all retained alerts, charts them by rule, and exports them.

import { address, get } from "./api.js";
import { byId, go, html, link, remember, show, span, svg } from "./dom.js";
import { showEvidence } from "./evidence.js";
import { exportAll } from "./export.js";
import { amount, count, dateTime, duration } from "./format.js";
import { fillForm, offerWithoutSeparators, onSubmit, paramsOf, readForm, submitEdits, warnOfStrayMarks } from "./forms.js";
import { load, unload } from "./loading.js";
import { markRow, recordRow } from "./records.js";
import { onRules } from "./rules.js";

const PAGE = 50;
const CHARTS_AT_FIRST = 6;

const form = byId("search-form");
const evidence = byId("found-evidence");
let filters;

export const searchPage = {
  name: "search",
  title: "Search",
  start() {
    onSubmit(form, (given) => go("search", given));
    byId("export").addEventListener("click", () =>
      submitEdits(form) && exportAll("v1/alerts/search", readForm(form), "alerts.csv", byId("export"), byId("export-state")));
    onRules((rules) => show(byId("rule-names"), rules.map(({ name }) => html("option", { value: name }))));
  },
  open(params) {
    filters = paramsOf(form, params);
    fillForm(form, params);
    warnOfStrayMarks(form, "search", params, "key");
    show(byId("export-state"));
    load(byId("charts"), () => charts(filters));
    load(byId("found"), () => results(filters, params.get("before"), params.get("alert")));
    if (!params.has("alert")) unload(evidence);
    else if (evidence.checkVisibility()) showEvidence(evidence, params.get("alert"), filters.shadow);
    else location.replace(address("#alert", { offset: params.get("alert"), shadow: filters.shadow }));
  },
};

async function results(asked, before, chosen) {
  const { records, next } = await get(address("v1/alerts/search", { ...asked, before, limit: PAGE }));
  const choose = (offset) => {
    remember("search", { ...asked, before, alert: offset });
    markRow(list, offset);
    showEvidence(evidence, offset, asked.shadow);
  };
  const list = html("ol", { class: "list", "data-empty": "No alert matches." },
    records.map((record) => recordRow(record, evidence, choose)));
  markRow(list, chosen);
  return [list, html("p", { class: "links" },
    records.length === 0 && offerWithoutSeparators("search", asked, "key"),
    before !== null && link("search", asked, "Newest"),
    next !== undefined && link("search", { ...asked, before: next }, "Older"))];
}

async function charts(asked) {
  const counts = await get(address("v1/alerts/counts", asked));
  if (counts.rules.length === 0) return html("p", { class: "note" }, "There is nothing to chart. Revisions and gaps are listed, but not counted.");
  const rows = counts.rules.toSorted((one, other) => other.total - one.total).map((rule) => chart(asked, counts, rule));
  const untilMs = counts.since + counts.rules[0].counts.length * counts.period_ms;
  const total = counts.rules.reduce((sum, rule) => sum + rule.total, 0);
  return [
    rows.slice(0, CHARTS_AT_FIRST),
    rows.length > CHARTS_AT_FIRST &&
      html("details", {}, html("summary", {}, `${rows.length - CHARTS_AT_FIRST} more`), rows.slice(CHARTS_AT_FIRST)),
    html("div", { class: "chart" }, html("b", { id: "found-total" }, count(total, "alert")),
      html("p", { class: "note scale" }, span("", dateTime(counts.since)),
        span("", `a bar is ${duration(counts.period_ms)}; choose one to zoom in`), span("", dateTime(untilMs)))),
  ];
}

/** Each rule has a scale of its own, so that a rare one is not flattened by a busy one. */
function chart(asked, { since, period_ms: periodMs }, rule) {
  const most = Math.max(...rule.counts);
  const bars = rule.counts.map((alerts, i) => {
    const fromMs = since + i * periodMs;
    const range = { since: Math.max(fromMs, asked.since), until: Math.min(fromMs + periodMs - 1, asked.until ?? Infinity) };
    const height = Math.max(0.06, alerts / most);
    return alerts > 0 && svg("a", { href: address("#search", { ...asked, rule: rule.name, ...range }), tabindex: -1 },
      svg("title", {}, `${count(alerts, "alert")} from ${dateTime(fromMs)}`),
      svg("rect", { class: "column-of-bar", x: i, width: 1, height: 1 }),
      svg("rect", { class: "bar", x: i + 0.1, y: 1 - height, width: 0.8, height }));
  });
  return html("div", { class: "chart" },
    html("p", {}, link("search", { ...asked, rule: rule.name }, rule.name),
      span("note", `${amount(rule.total)}, at most ${amount(most)} a bar`)),
    svg("svg", { viewBox: `0 0 ${rule.counts.length} 1`, preserveAspectRatio: "none", role: "img", "aria-label": `Alerts of ${rule.name}` }, bars));
}
