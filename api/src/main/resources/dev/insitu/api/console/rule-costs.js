// What each rule costs the coordinators at present.

import { getStatus, whileSeen } from "./api.js";
import { amount } from "./format.js";

const EVERY_MS = 2000;
const OVER_MS = 10_000;

let readings = [];

/** Only a token that may administer is told. */
export function followCosts(main) {
  whileSeen(EVERY_MS, async () => {
    if (main.hidden) return 250;
    const { rules } = await getStatus("v1/costs");
    const atMs = performance.now();
    readings = [...readings.filter((old) => atMs - old.atMs <= OVER_MS), { atMs, workMs: new Map(rules.map((rule) => [rule.name, rule.work_ms])) }];
  }, () => (readings = []));
}

/** Milliseconds a second. The totals start anew with a coordinator, so only their rises count. */
function rateOf(name) {
  const totals = readings.map(({ workMs }) => workMs.get(name) ?? 0);
  const risen = totals.slice(1).reduce((sum, total, i) => sum + Math.max(0, total - totals[i]), 0);
  return (1000 * risen) / (readings.at(-1).atMs - readings[0].atMs);
}

/** Gives the words for each of these rules and shadows. */
export function presentCosts(rules) {
  if (readings.length < 2) return new Map();
  const rates = rules.map((rule) => [rule, rateOf(rule.shadow ? `${rule.name}~shadow` : rule.name)]);
  const most = Math.max(...rates.map(([, rate]) => rate));
  return new Map(rates.map(([rule, rate]) =>
    [rule, `now takes ${amount(rate)} ms of the coordinators' time a second${rate > 0 && rate === most && rules.length > 1 ? ", the most of all rules" : ""}`]));
}
