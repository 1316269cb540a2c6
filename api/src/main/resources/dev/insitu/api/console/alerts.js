// The latest records of the alert log, newest first, as they are raised.

import { address, call, get, whileSeen } from "./api.js";
import { byId, show } from "./dom.js";
import { recordRow } from "./records.js";

const MOST_SHOWN = 200;
const LONG_POLL_MS = 25_000;
const LEAST_GAP_MS = 250;

/** Calls `onChange` whenever the list has grown. */
export function followAlerts(open, onChange) {
  const list = byId("alerts");
  const rowOf = (record) => recordRow(record, byId("evidence"), open);
  let next;
  let current = false;
  // It names the last record that was read, so that a log which has lost that can say so.
  let seen;

  async function startAtTheEnd() {
    const { records } = await get(`v1/alerts/search?limit=${MOST_SHOWN}`);
    list.replaceChildren(...records.map(rowOf));
    next = records[0] && records[0].offset + 1;
    current = true;
  }

  async function readOn() {
    const path = address("v1/alerts", { from: next, wait: LONG_POLL_MS, limit: MOST_SHOWN });
    const page = await call("GET", path, undefined, undefined, seen && { "Last-Seen": seen });
    seen = page.seen ?? seen;
    next = page.next;
    list.prepend(...page.records.reverse().map(rowOf));
    while (list.children.length > MOST_SHOWN) list.lastChild.remove();
    // After a flood, or a time in the background, the pages in between would only flash by.
    current = page.records.length < MOST_SHOWN;
  }

  whileSeen(LEAST_GAP_MS, async () => {
    await (current ? readOn() : startAtTheEnd());
    show(byId("alerts-problem"));
    onChange();
  }, (problem) => {
    current = false;
    show(byId("alerts-problem"), `Newer alerts may be missing here: ${problem.detail}.`);
  });
}
