// One key: its events at all sites, its status under every rule, and its alerts.

import { address, get, patiently } from "./api.js";
import { statusOf } from "./case.js";
import { button, byId, go, html, link, show, span } from "./dom.js";
import { columnsOf, eventTable, scale, scoresOf, timeAxis, timeline, totalBars, widthOf } from "./events.js";
import { count, dateTime, percent, some } from "./format.js";
import { fillForm, hasStrayMarks, offerWithoutSeparators, onSubmit, warnOfStrayMarks } from "./forms.js";
import { load, unload } from "./loading.js";
import { recordRow } from "./records.js";

const PAGE = 500;
const MOST_ALERTS = 10;

const form = byId("key-form");
const card = byId("key-events");
const times = [form.elements.since, form.elements.until];

// What the user last typed into each of those. Any other time came with a link, and belongs to that link's key.
const typed = new Map();

export const investigatePage = {
  name: "investigate",
  title: "Investigate",
  start() {
    onSubmit(form, (given) => go("investigate", { stream: form.elements.column.selectedOptions[0]?.dataset.stream, ...given }));
    for (const time of times) time.addEventListener("input", () => typed.set(time, time.value));
    form.elements.value.addEventListener("input", () => {
      for (const time of times) if (time.value !== typed.get(time)) time.value = "";
    });
  },
  open(params) {
    const [value, since, until, after] = ["value", "since", "until", "after"].map((name) => params.get(name));
    fillForm(form, params);
    warnOfStrayMarks(form, "investigate", params, "value");
    byId("key-column").hidden = value === null;
    for (const part of ["key-rules", "key-cases", "key-alerts"]) unload(byId(part));
    load(card, async (isWanted, outdatedIf) => {
      const keys = await chooseKeys(params, isWanted);
      if (value === null || !isWanted()) return [];
      showAlertsAndCases([value]);
      const [answers, { streams }] = await Promise.all([lookUp(keys, { value, since, until }, after, isWanted), get("v1/streams")]);
      const spellings = [...new Set([value, ...answers.map(({ found }) => found.key ?? value)])];
      const alerts = await alertsOf(spellings);
      if (alerts.length === MOST_ALERTS) alerts.push(...(await lastOfOtherRules(answers, spellings, alerts)));
      if (!isWanted()) return [];
      showAlertsAndCases(spellings);
      showVerdicts(answers, params, alerts);
      outdatedIf(async () => (await alertsOf(spellings))[0]?.offset !== alerts[0]?.offset);
      const telling = answers.filter(({ found }) => found.events.length > 0 || found.unheard.length > 0);
      return (telling.length > 0 ? telling : answers).map((answer) => findings(answer, streams, after));
    });
  },
};

const titleOf = ({ stream, column }) => `${column} of ${stream}`;

/** Offers the rules' keys in the form. Gives those that the address names, by a column or by a rule, or else all. */
async function chooseKeys(params, isWanted) {
  const { keys } = await get("v1/keys");
  const named = { stream: params.get("stream"), column: params.get("column") };
  const chosen = keys.filter(({ stream, column, rules }) => rules.includes(params.get("rule")) ||
    (column === named.column && stream === (named.stream ?? stream)));
  if (chosen.length === 0 && named.column) chosen.push(named);
  if (isWanted()) {
    form.elements.column.replaceChildren(html("option", { value: "" }, "every rule's key"), ...[...new Set([...keys, ...chosen])].map((one) =>
      html("option", { value: one.column, "data-stream": one.stream, selected: chosen.length === 1 && one === chosen[0] && "" }, titleOf(one))));
  }
  return chosen.length > 0 ? chosen : keys;
}

/** Leaves out a key that can't have this value, as a number can't be a name, unless none can. */
async function lookUp(keys, question, after, isWanted) {
  const answers = [];
  let refusal = { detail: "no rule is in force, and sites can look up only what a rule is partitioned by" };
  for (const { stream, column } of keys) {
    if (!isWanted()) break;
    const asked = { column, ...question };
    const path = address(`v1/streams/${encodeURIComponent(stream)}/events`, { ...asked, after, limit: PAGE });
    try {
      answers.push({ stream, asked, found: await patiently(() => get(path)) });
    } catch (problem) {
      if (problem.status !== 400) throw problem;
      refusal = problem;
    }
  }
  if (answers.length === 0) throw refusal;
  return answers;
}

/** A busy rule's alerts hide those of the others. */
async function lastOfOtherRules(answers, spellings, newest) {
  const rules = answers.flatMap(({ found }) => found.rules).filter(({ name }) => !newest.some(({ rule }) => rule === name));
  return (await Promise.all(rules.map(({ name }) => alertsOf(spellings, name)))).flat();
}

async function alertsOf(spellings, rule) {
  const pages = await Promise.all(spellings.map((key) => get(address("v1/alerts/search", { key, rule, limit: MOST_ALERTS }))));
  const byOffset = new Map(pages.flatMap(({ records }) => records).map((record) => [record.offset, record]));
  return [...byOffset.values()].sort((one, other) => other.raised_at - one.raised_at || other.offset - one.offset).slice(0, MOST_ALERTS);
}

/** The further spellings are what rules with a computed key make of the first. */
function showAlertsAndCases(spellings) {
  show(byId("key-search"), link("search", { key: spellings[0] }, "Search all"));
  load(byId("key-alerts"), async () =>
    html("ol", { class: "list", "data-empty": "It has no alerts." }, (await alertsOf(spellings)).map((record) => recordRow(record))));
  load(byId("key-cases"), async () => {
    const pages = await Promise.all(spellings.map((key) => get(address("v1/cases", { key, limit: 1 }))));
    const newest = new Map(pages.flatMap(({ cases }) => cases).map((one) => [one.id, one]));
    return [...newest.values()].map((one) =>
      html("p", {}, link("case", { id: one.id }, `Case ${one.id}`), " ", span(`pill ${one.status}`, statusOf(one))));
  });
}

/** "Clear" would suggest that somebody had looked at such a key's events. */
const isUnseen = ({ found }) => found.events.length === 0 && found.unheard.length === 0 && found.rules.every(({ status }) => status === "clear");

function showVerdicts(answers, params, alerts) {
  const holder = byId("key-rules");
  const elsewhere = (changes, words) => link("investigate", { ...Object.fromEntries(params), ...changes }, words);
  const isEmpty = answers.every(({ found }) => found.events.length === 0);
  if (params.has("after")) return show(holder, html("p", { class: "note" }, "See the newest page."));
  if (isEmpty && hasStrayMarks(params.get("value"))) {
    return show(holder, html("p", { class: "note" }, "No event was found under this very spelling, so check it first."));
  }
  show(holder,
    (params.has("since") || params.has("until")) && html("p", { class: "revisions" }, "This is only of the times in the form. ",
      elsewhere({ since: null, until: null }, "See how it stands now")),
    answers.toSorted((one, other) => isUnseen(one) - isUnseen(other)).map((answer) => {
      const title = titleOf({ stream: answer.stream, ...answer.asked });
      return isUnseen(answer) ? html("p", { class: "note unseen" }, `Not seen lately as ${title}.`) : [
        answers.length > 1 && html("h3", {}, `As ${title}`),
        answer.found.rules.map((rule) => verdict(rule, answer.asked, alerts.find((alert) => alert.rule === rule.name))),
      ];
    }),
    isEmpty && html("p", { class: "links" },
      (params.has("column") || params.has("rule")) && elsewhere({ stream: null, column: null, rule: null }, "Look under every rule's key"),
      offerWithoutSeparators("investigate", Object.fromEntries(params), "value")));
}

function findings({ stream, asked, found }, streams, after) {
  const columns = columnsOf(stream, streams) ?? [];
  const { events, unheard, next } = found;
  const sites = new Set(events.map((event) => event.site)).size;
  return [
    html("h2", {}, span("key", asked.value),
      span("note", `${count(events.length, "event")} at ${count(sites, "site")}${next || after ? " on this page" : ""}`),
      span("aside", `as ${titleOf({ stream, ...asked })}`)),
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

/** The alert is the key's last under this rule, if it has one. */
function verdict(rule, asked, alert) {
  const why = rule.unheard.length > 0 ? `can't reach ${some(rule.unheard)}` : "not all of its window was read";
  return html("div", { class: "verdict" },
    html("p", { class: "row" },
      span("", rule.name),
      span("", `${rule.complete ? "" : "so far "}${percent(rule.probability)} `, span(`pill ${rule.status}`, rule.status)),
      span("note whole", `${count(rule.event_count, "relevant event")} in the window to ${dateTime(rule.end)}`,
        !rule.complete && `; ${why}`)),
    Boolean(alert) && rule.status !== "match" && html("p", { class: "revisions" }, "It was alerted for ",
      link("alert", { offset: alert.offset }, `the window to ${dateTime(alert.end)}`), "."),
    totalBars(rule.totals, rule.complete),
    rule.status === "unknown" && asked.until === null && wholeVerdict(rule.name, asked.value));
}

/** It makes the sites send all of a busy key's window, so it waits to be asked for. */
function wholeVerdict(rule, key) {
  const ask = async () => {
    const { status, probability } = await get(`v1/rules/${encodeURIComponent(rule)}/keys/${encodeURIComponent(key)}`);
    return [`The whole window gives ${percent(probability)}${status === "pending" ? " so far" : ""} `, span(`pill ${status}`, status)];
  };
  const holder = html("div", { class: "actions" }, button("Evaluate the whole window", () => load(holder, ask)));
  return holder;
}
