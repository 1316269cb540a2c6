// One key: its events at all sites, its status under every rule, and its alerts.

import { address, get } from "./api.js";
import { button, byId, go, html, link, show, span } from "./dom.js";
import { columnsOf, eventTable, scale, scoresOf, timeAxis, timeline, totalBars, widthOf } from "./events.js";
import { count, dateTime, percent, some } from "./format.js";
import { fillForm, onSubmit } from "./forms.js";
import { load, unload } from "./loading.js";
import { recordRow } from "./records.js";

const PAGE = 500;
const MOST_ALERTS = 10;

const form = byId("key-form");
const card = byId("key-events");

export const investigatePage = {
  name: "investigate",
  title: "Investigate",
  start() {
    onSubmit(form, (given) => {
      const chosen = form.elements.column.selectedOptions[0];
      if (chosen) go("investigate", { stream: chosen.dataset.stream, ...given });
    });
  },
  open(params) {
    const value = params.get("value");
    fillForm(form, params);
    byId("key-column").hidden = value === null;
    unload(byId("key-rules"));
    unload(byId("key-alerts"));
    load(card, async (isWanted) => {
      const key = await chooseKey(params);
      if (value === null || !isWanted()) return [];
      showAlerts(value);
      const asked = { column: key.column, value, since: params.get("since"), until: params.get("until") };
      return investigate(key.stream, asked, params.get("after"), isWanted);
    });
  },
};

/** Offers the rules' keys in the form, and gives the one that the address names, by its column or by a rule. */
async function chooseKey(params) {
  const { keys } = await get("v1/keys");
  const named = { stream: params.get("stream"), column: params.get("column") };
  const key = keys.find(({ stream, column, rules }) => rules.includes(params.get("rule")) ||
    (column === named.column && stream === (named.stream ?? stream))) ?? (named.column ? named : keys[0] ?? named);
  form.elements.column.replaceChildren(...keys.map((one) =>
    html("option", { value: one.column, "data-stream": one.stream, selected: one === key && "" }, `${one.column} of ${one.stream}`)));
  return key;
}

function showAlerts(key) {
  show(byId("key-search"), link("search", { key }, "Search all"));
  load(byId("key-alerts"), async () => {
    const { records } = await get(address("v1/alerts/search", { key, limit: MOST_ALERTS }));
    return html("ol", { class: "list", "data-empty": "It has no alerts." }, records.map((record) => recordRow(record)));
  });
}

async function investigate(stream, asked, after, isWanted) {
  const path = `v1/streams/${encodeURIComponent(stream)}`;
  const [found, { streams }] = await Promise.all([get(address(`${path}/events`, { ...asked, after, limit: PAGE })), get("v1/streams")]);
  const columns = columnsOf(stream, streams) ?? [];
  const verdicts = found.rules?.map((rule) => verdict(rule, asked)) ?? [html("p", { class: "note" }, "See the newest page.")];
  if (isWanted()) byId("key-rules").replaceChildren(...verdicts);
  const { events, unheard, next } = found;
  const sites = new Set(events.map((event) => event.site)).size;
  return [
    html("h2", {}, span("key", asked.value),
      span("note", `${count(events.length, "event")} at ${count(sites, "site")}${next || after ? " on this page" : ""}`)),
    unheard.length > 0 && html("p", { class: "revisions" },
      `${unheard.length > 4 ? count(unheard.length, "site") : some(unheard)} did not answer, so events may be missing.`,
      unheard.length > 4 && span("note", ` ${unheard.join(", ")}`)),
    "kept_from" in found && html("p", { class: "note" }, `Sites no longer hold all events from before ${dateTime(found.kept_from)}.`),
    events.length > 0 ? drawing(events, columns.filter(({ name }) => name !== asked.column))
      : html("p", { class: "note" }, "The sites hold no such event."),
    html("p", { class: "links" },
      after !== null && link("investigate", { stream, ...asked }, "Newest"),
      next !== undefined && link("investigate", { stream, ...asked, after: next }, "Older")),
  ];
}

function drawing(events, columns) {
  const [firstMs, lastMs, width] = [events[0].time, events.at(-1).time, widthOf(card)];
  const x = scale(firstMs, lastMs, width);
  const scores = scoresOf(columns).slice(0, 1);
  return [
    html("h3", {}, scores.length > 0 ? `Events by site, with the chance of ${scores[0]}` : "Events by site"),
    timeline(events, scores, x, width),
    timeAxis(firstMs, lastMs, x, width),
    eventTable(events.toReversed(), columns),
  ];
}

function verdict(rule, asked) {
  const why = rule.unheard.length > 0 ? `can't reach ${some(rule.unheard)}` : "not all of its window was read";
  return html("div", { class: "verdict" },
    html("p", { class: "row" },
      span("", rule.name),
      span("", `${rule.complete ? "" : "≥ "}${percent(rule.probability)} `, span(`pill ${rule.status}`, rule.status)),
      span("note whole", `${count(rule.event_count, "relevant event")} in the window to ${dateTime(rule.end)}`,
        !rule.complete && `; ${why}`)),
    totalBars(rule.totals, rule.complete),
    rule.status === "unknown" && asked.until === null && wholeVerdict(rule.name, asked.value));
}

/** It makes the sites send all of a busy key's window, so it waits to be asked for. */
function wholeVerdict(rule, key) {
  const ask = async () => {
    const { status, probability } = await get(`v1/rules/${encodeURIComponent(rule)}/keys/${encodeURIComponent(key)}`);
    return [`The whole window gives ${status === "pending" ? "at least " : ""}${percent(probability)} `, span(`pill ${status}`, status)];
  };
  const holder = html("div", { class: "actions" }, button("Evaluate the whole window", () => load(holder, ask)));
  return holder;
}
