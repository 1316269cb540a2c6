// The shadow and the earlier versions of the rule that is open.

import { address, get, getStatus, whileSeen } from "./api.js";
import { button, byId, html, link, show, span } from "./dom.js";
import { count, dateTime } from "./format.js";
import { load, unload } from "./loading.js";
import { pathOf, ruleRow } from "./rules.js";

const EVERY_MS = 1000;
// Counting goes through the logs, so it is done less often.
const COUNT_EVERY_MS = 5000;

let shadows = [];
let actions;
// What the two cards were last drawn from.
let drawnHistory;
let drawnShadow;
let countedMs = 0;

export const shadowOf = (name) => shadows.find((shadow) => shadow.name === name);

export const allShadows = () => shadows;

/** The version that was put last, unless it was refused. It may still be preparing. */
export const newestOf = (rule) => rule.preparing ?? rule;

/** The actions are `onShadows()`, `promote(shadow)`, `stop(shadow)`, `rollBack(version)` and `edit(text)`. */
export function startVersions(main, given) {
  actions = given;
  whileSeen(EVERY_MS, async () => {
    if (main.hidden) return;
    ({ rules: shadows } = await getStatus("v1/rules?shadow=true"));
    actions.onShadows();
  });
}

/** The rule is as it is listed, if it is. */
export function showVersions(name, rule) {
  const state = JSON.stringify([name, rule?.etag, rule?.live_from, rule?.reason]);
  if (state !== drawnHistory && rule?.status !== "unknown") {
    drawnHistory = state;
    byId("history-card").hidden = !name;
    if (name) showHistory(name);
    else unload(byId("rule-history"));
  }
  showShadow(shadowOf(name), rule);
}

function showShadow(shadow, rule) {
  byId("shadow-card").hidden = !shadow;
  const state = JSON.stringify(shadow);
  if (state !== drawnShadow) {
    countedMs = 0;
    show(byId("shadow-counts"));
    byId("shadow").replaceChildren(...(shadow ? describe(shadow) : []));
  }
  drawnShadow = state;
  if (shadow && shadow.live_from !== null && byId("shadow-card").checkVisibility() && Date.now() - countedMs > COUNT_EVERY_MS) {
    countedMs = Date.now();
    compare(shadow, rule).catch(() => "Its alerts can't be counted just now.")
      .then((words) => drawnShadow === state && show(byId("shadow-counts"), words));
  }
}

const describe = (shadow) => [
  html("ul", { class: "list" }, ruleRow(shadow, address("#search", { rule: shadow.name, shadow: true }))),
  html("pre", {}, newestOf(shadow).text),
  html("p", { class: "actions for-rules" },
    shadow.live_from !== null && button("Promote", () => actions.promote(shadow)),
    button("Copy to the editor", () => actions.edit(newestOf(shadow).text)),
    button("Stop", () => actions.stop(shadow))),
];

async function compare({ name, live_from: since }, rule) {
  const alerts = async (shadow) => {
    const { rules } = await get(address("v1/alerts/counts", { rule: name, since, shadow }));
    return link("search", { rule: name, since, shadow }, count(rules[0]?.total ?? 0, "alert"));
  };
  return [`Since ${dateTime(since)} it has raised `, await alerts(true), Boolean(rule) && [", and the rule in force ", await alerts()], "."];
}

function showHistory(name, before) {
  load(byId("rule-history"), async () => {
    const { versions, next } = await get(address(`${pathOf(name)}/history`, { before }))
      .catch((problem) => (problem.status === 404 ? { versions: [] } : Promise.reject(problem)));
    return [
      versions.map(versionRow),
      Boolean(next ?? before) && html("p", { class: "actions" },
        before !== undefined && button("Newest", () => showHistory(name)),
        next !== undefined && button("Older", () => showHistory(name, next))),
    ];
  });
}

function versionRow(version) {
  const times = [
    "live_from" in version && `from ${version.live_from > 0 ? dateTime(version.live_from) : "the start"}`,
    "live_until" in version && `until ${dateTime(version.live_until)}`,
  ];
  return html("details", { class: "entry" },
    html("summary", {}, `Version ${version.version} `, span(`pill ${version.status}`, version.status),
      times.filter(Boolean).map((time) => [" ", span("note", time)])),
    html("pre", {}, version.text),
    html("p", { class: "actions for-rules" },
      version.status === "ended" && button("Roll back to this", () => actions.rollBack(version)),
      button("Copy to the editor", () => actions.edit(version.text))));
}
