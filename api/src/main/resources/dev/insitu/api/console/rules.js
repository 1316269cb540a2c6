// The rules' status, for every page that shows it.

import { address, getStatus, whileSeen } from "./api.js";
import { byId, html, show, span } from "./dom.js";
import { amount, dateTime, duration, some } from "./format.js";
import { severityOf } from "./records.js";

const EVERY_MS = 1000;

const listeners = [];
let rules = [];

export const pathOf = (rule) => `v1/rules/${encodeURIComponent(rule)}`;

/** The listener also learns whether the list is current. */
export const onRules = (listener) => listeners.push(listener);

export function followRules() {
  const tell = (current) => listeners.forEach((listener) => listener(rules, current));
  onRules(() => show(byId("rule-states"), rules.map((rule) => ruleRow(rule, address("#search", { rule: rule.name })))));
  whileSeen(EVERY_MS, async () => {
    ({ rules } = await getStatus("v1/rules"));
    tell(true);
  }, () => {
    // An old "live" must not be left standing.
    rules = rules.map(({ name, version, text }) => ({ name, version, text, status: "unknown", unreachable: [] }));
    tell(false);
  });
}

/** The API's status speaks of an edit before the version in force. People first ask whether the rule works. */
function stateOf(rule) {
  if (rule.status === "unknown") return "unknown";
  if (rule.live_from === null) return "refused" in rule ? "refused" : "preparing";
  return rule.status === "pending" ? "pending" : "lag_ms" in rule ? "lagging" : rule.shadow ? "running" : "live";
}

export function ruleRow(rule, href, ...more) {
  const state = stateOf(rule);
  const notes = [
    rule.unreachable.length > 0 && `can't reach ${some(rule.unreachable)}`,
    "lag_ms" in rule && `alerts are ${duration(rule.lag_ms)} late`,
    rule.counts_from > 0 && `counts events saved since ${dateTime(rule.counts_from)}`,
    "action" in rule && `has added ${amount(rule.action.added_in_last_hour)} keys to ${rule.action.list} in the last hour`,
    rule.action?.last_not_acted && `did not act at ${dateTime(rule.action.last_not_acted.at)}: ${rule.action.last_not_acted.reason}`,
    "preparing" in rule && `v${rule.preparing.version} is ${rule.preparing.percent}% prepared`,
    "refused" in rule && `v${rule.refused.version} was not accepted${state === "refused" ? "" : `, so v${rule.version} stays`}: ${rule.reason}`,
    ...more,
  ];
  return html("li", {}, html("a", { class: "row", href },
    span("", rule.name, span("note", `${rule.shadow ? " shadow" : ""} v${rule.version}`), severityOf(rule)),
    span(`pill ${state}`, state),
    notes.filter(Boolean).map((note) => span("note whole", note))));
}

export const sentEvents = (rule) =>
  "events_per_second" in rule && `sites sent ${amount(rule.events_per_second)} events a second for it when it was prepared`;
