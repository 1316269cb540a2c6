// The latest records of the alert log, newest first.

import { get, whileSeen } from "./api.js";
import { byId, clock, html, percent, show, some, span } from "./dom.js";
import { showEvidence } from "./evidence.js";

const MOST_SHOWN = 200;
const LONG_POLL_MS = 25_000;
const LEAST_GAP_MS = 250;

export function followAlerts(records) {
  const list = byId("alerts");
  let next;

  function open(record, button) {
    list.querySelector("[aria-current]")?.removeAttribute("aria-current");
    button.ariaCurrent = "true";
    showEvidence(record);
  }

  whileSeen(LEAST_GAP_MS, async () => {
    next ??= await startOfLast(MOST_SHOWN, records);
    const page = await read(`from=${next}&wait=${LONG_POLL_MS}`);
    next = page.next;
    for (const record of page.records.slice(-MOST_SHOWN)) {
      list.prepend(html("li", {}, record.type === "gap" ? gapRow(record) : alertRow(record, open)));
    }
    while (list.children.length > MOST_SHOWN) list.lastChild.remove();
    show(byId("alert-count"), next > MOST_SHOWN ? `last ${list.children.length}, to offset ${next - 1}` : next);
    // What a person is reading stays put, so only the first alert opens by itself.
    if (!byId("evidence").hasChildNodes()) list.querySelector("button")?.click();
  });
}

function read(query) {
  return get(`v1/alerts?${query}`).catch((problem) =>
    // Retention has removed that offset.
    problem.status === 410 ? { records: [], next: problem.first } : Promise.reject(problem),
  );
}

/** The offset from which so many records lie before the end. Offsets jump ahead at a restore. */
async function startOfLast(count, end) {
  const offsetAtOrAfter = async (from) => (await read(`from=${from}&limit=1`)).records[0]?.offset ?? from;
  const start = Math.max(0, end - count);
  const first = start < end ? await offsetAtOrAfter(start) : start;
  if (first === start || start === 0) return start;

  // The start was jumped over. The log can't be read backwards, so bisect for where the jump began.
  let low = 0;
  let high = start;
  while (low < high) {
    const middle = low + Math.floor((high - low) / 2);
    if ((await offsetAtOrAfter(middle)) >= first) high = middle;
    else low = middle + 1;
  }
  return startOfLast(count - (end - first), low);
}

function alertRow(alert, open) {
  const remarks = [
    alert.rule,
    alert.type === "revision" && "revised",
    alert.unheard.length > 0 && `without ${some(alert.unheard)}`,
  ];
  return html(
    "button",
    { class: "row", onclick: (event) => open(alert, event.currentTarget) },
    span("key", alert.key),
    span("", percent(alert.probability)),
    span("note", remarks.filter(Boolean).join(" · ")),
    span("note", clock(alert.end)),
  );
}

function gapRow(gap) {
  const when = (ms) => new Date(ms).toLocaleString();
  return html(
    "div",
    { class: "row" },
    span("bad", gap.rule ? `Gap in ${gap.rule}` : gap.site === "*" ? "The log has lost records" : `Gap at ${gap.site}`),
    span("note", clock(gap.raised_at)),
    span("note", `Matches from ${when(gap.from)} to ${when(gap.until)} may be missing.`),
  );
}
