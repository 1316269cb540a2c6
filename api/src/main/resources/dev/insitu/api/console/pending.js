// The windows that wait for a site or for a long evaluation, a page at a time.

import { address, getStatus, whileSeen } from "./api.js";
import { byId, html, show, span } from "./dom.js";
import { dateTime, percent, some } from "./format.js";

const EVERY_MS = 3000;
const PAGE = 50;

// Where each page after the first begins, up to the one that is shown.
let cursors = [];
let next;

export const followPending = () => whileSeen(EVERY_MS, refresh, showUnknown);

async function refresh() {
  const asked = cursors;
  const page = await getStatus(address("v1/pending", { limit: PAGE, after: asked.at(-1) }));
  if (asked !== cursors) return;
  if (page.windows.length === 0 && cursors.length > 0) return turnTo([]);
  next = page.next;
  const first = cursors.length * PAGE;
  show(byId("pending-pages"),
    cursors.length > 0 && html("button", { onclick: () => turnTo(cursors.slice(0, -1)) }, "Previous"),
    page.windows.length > 0 && span("", first > 0 || next ? ` ${first + 1}–${first + page.windows.length} ` : page.windows.length),
    next !== undefined && html("button", { onclick: () => turnTo([...cursors, next]) }, "Next"));
  show(byId("pending"), page.windows.map(row),
    page.complete === false && html("li", { class: "row" }, span("note", "Keys are still being restated, so some matches may be missing here.")));
}

async function turnTo(others) {
  cursors = [...new Set(others)];
  await refresh().catch(showUnknown);
}

function row(pending) {
  return html("li", {}, html("a", { class: "row", href: address("#investigate", { rule: pending.rule, value: pending.key }) },
    span("key", pending.key),
    span("", pending.reason ? "…" : `so far ${percent(pending.at_least)}`),
    span("note", pending.rule),
    span("note", dateTime(pending.end)),
    span("note whole", pending.reason ? "still being evaluated" : `waits for ${some(pending.waiting_for)}`)));
}

/** An old list, or an empty one, would pass for the present. */
function showUnknown() {
  show(byId("pending-pages"));
  show(byId("pending"), html("li", { class: "row" }, span("bad whole", "The waiting windows are not known now.")));
}
