// How many of each rule's closed cases were fraud.

import { getStatus, whileSeen } from "./api.js";
import { byId, link, show, span, table } from "./dom.js";
import { amount, count, percent } from "./format.js";

const EVERY_MS = 3000;

let tallies = [];

export function followPrecision() {
  whileSeen(EVERY_MS, () => (byId("cases-view").hidden && byId("rules-view").hidden ? 250 : refreshPrecision()));
}

export async function refreshPrecision() {
  try {
    tallies = (await getStatus("v1/precision")).rules;
  } catch (problem) {
    tallies = [];
    show(byId("precision"), span("note", `This is not known: ${problem.detail}.`));
    return;
  }
  show(byId("precision"), tallies.length > 0 && table(["rule", "open", "fraud", "false", "precision"], tallies.map((rule) => [
    rule.name,
    link("cases", { rule: rule.name }, amount(rule.open)),
    link("cases", { rule: rule.name, status: "fraud" }, amount(rule.fraud)),
    link("cases", { rule: rule.name, status: "false_alarm" }, amount(rule.false_alarm)),
    rule.precision === null ? "–" : percent(rule.precision),
  ])));
}

/** In words, or false until one of the rule's cases is closed. */
export function precisionOf(name) {
  const rule = tallies.find((tally) => tally.name === name && tally.precision !== null);
  return Boolean(rule) && `precision ${percent(rule.precision)} in ${count(rule.fraud + rule.false_alarm, "closed case")}`;
}
