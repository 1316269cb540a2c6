// Tries the editor's text on the events that the sites hold.

import { address, call, get, patiently, pause } from "./api.js";
import { button, byId, html, link, show, span, svg } from "./dom.js";
import { eventTable, totalBars } from "./events.js";
import { columnsIn } from "./evidence.js";
import { amount, byteRate, count, dateTime, duration, percent, some } from "./format.js";
import { load, unload } from "./loading.js";

const POLL_MS = 500;
const PAGE = 50;
const MOST_STARTS = 5;

// The backtest that is shown: its text, its path, and its latest status.
let shown;
let onChange;

/** The listener is told whenever `isTried` may have changed. */
export function startBacktests(listener) {
  onChange = listener;
  byId("backtest-cancel").addEventListener("click", cancel);
}

export const isTried = (text) => shown?.text === text && Boolean(shown.status?.result);

export const noteText = (text) => show(byId("backtest-stale"), Boolean(shown) && shown.text !== text && "of an earlier text");

export function forgetBacktest() {
  cancel();
  shown = undefined;
  byId("backtest-card").hidden = true;
}

function cancel() {
  // One that is not reached ends at its time limit.
  if (shown?.status?.status === "running") call("DELETE", shown.path).catch(() => {});
}

export async function backtest(text, spanMs) {
  forgetBacktest();
  const own = (shown = { text, path: `v1/backtests/${crypto.getRandomValues(new Uint32Array(3)).join("-")}` });
  byId("backtest-card").hidden = false;
  unload(byId("backtest-alerts"));
  unload(byId("backtest-live"));
  update(own, { status: "running", percent: 0 });
  byId("backtest-card").scrollIntoView({ block: "nearest" });
  try {
    const { now } = await patiently(() => get("v1/streams"));
    await follow(own, address(own.path, { since: now && now - spanMs, until: now, lists: byId("try-current").checked ? "current" : undefined }));
    if (shown === own && own.status.result) showDetails(own);
  } catch (problem) {
    if (problem instanceof Error) reportError(problem);
    update(own, { status: "failed", reason: problem.detail });
  }
}

/** A coordinator that has taken another's place does not know the backtest, and runs it again. */
async function follow(own, start) {
  let starts = 1;
  const startAgain = (problem) =>
    problem.status === 404 && starts++ < MOST_STARTS ? call("PUT", start, own.text) : Promise.reject(problem);
  update(own, await patiently(() => call("PUT", start, own.text)));
  while (own.status.status === "running") {
    await pause(POLL_MS);
    if (shown !== own) return call("DELETE", own.path);
    update(own, await patiently(() => get(own.path).catch(startAgain)));
  }
}

function update(own, status) {
  own.status = status;
  if (shown !== own) return;
  const running = status.status === "running";
  byId("backtest-running").hidden = !running;
  byId("backtest-progress").value = status.percent ?? 0;
  byId("backtest-cancel").disabled = !status.id;
  show(byId("backtest-summary"), status.result ? summary(status)
    : !running && html("p", { class: "bad" }, `There is no result: ${whyEnded(status)}.`));
  show(byId("backtest-thresholds"), (status.result?.thresholds ?? []).map(sweep));
  onChange();
}

const whyEnded = (status) => status.reason ?? (status.status === "running" ? "it is still running" : "it was cancelled");

function summary(status) {
  const { result } = status;
  const sampled = result.key_share < 1;
  const omissions = [
    sampled && `The counts are estimated from ${Number((100 * result.key_share).toPrecision(3))}% of the keys, since ${whyEnded(status)}.`,
    result.unheard.length > 0 && `This leaves out ${some(result.unheard)}, which could not be reached.`,
    "kept_from" in result && `Events from before ${dateTime(result.kept_from)} have expired, and are missing from the windows that reach back to them.`,
    result.skipped > 0 && `${count(result.skipped, "key")} had too many events to be judged, and may have alerts too: ${some(result.skipped_keys)}.`,
    ...(result.warnings ?? []),
  ].filter(Boolean);
  return [
    html("p", { class: "headline" }, `${sampled ? "About " : ""}${count(result.alerts, "alert")} for ${count(result.keys, "key")}`),
    html("p", {}, `from ${dateTime(result.from)} to ${dateTime(status.until)} (${duration(status.until - result.from)}), `,
      `among ${count(result.events, "event")} at ${count(result.sites - result.unheard.length, "site")}.`),
    html("p", {}, `Live, it would send roughly ${byteRate(result.live_bytes_per_second)}. `,
      `Sending all its events would take ${byteRate(result.central_bytes_per_second)}.`),
    omissions.length > 0 && html("div", { class: "revisions" }, omissions.map((text) => html("p", {}, text))),
  ];
}

function sweep({ of, points }) {
  const most = Math.max(1, ...points.map((point) => point.alerts));
  return html("div", { class: "sweep" },
    html("h3", {}, "Alerts with ", span("key", `${of} …`)),
    points.map(({ value, alerts, current }) => html("p", { "aria-current": current && "true" },
      span("key", String(value)),
      svg("svg", { height: 10, "aria-hidden": "true" },
        svg("rect", { class: "rail", y: 2, width: "100%", height: 6, rx: 3 }),
        svg("rect", { class: "bar", y: 2, width: `${(100 * alerts) / most}%`, height: 6, rx: 3 })),
      span("", amount(alerts)))));
}

function showDetails(own) {
  const { rule, since, until, result } = own.status;
  if (result.listed > 0) showAlerts(own, 0);
  load(byId("backtest-live"), async () => {
    const live = (await get(address("v1/alerts/counts", { since, until }))).rules.find(({ name }) => name === rule);
    return Boolean(live) && `In that span, ${rule} really raised ${count(live.total, "alert")}.`;
  });
}

function showAlerts(own, from) {
  const { alerts, listed } = own.status.result;
  load(byId("backtest-alerts"), async () => {
    const { records, next } = await get(address(`${own.path}/alerts`, { from, limit: PAGE }));
    return [
      html("h3", {}, `${listed < alerts ? "A sample of its" : "Its"} alerts, by key: ${amount(from + 1)} to ${amount(next)} of ${amount(listed)}`),
      html("div", { class: "scroll" }, records.map(alertRow)),
      listed > records.length && html("p", { class: "actions" },
        from > 0 && button("Previous", () => showAlerts(own, Math.max(0, from - PAGE))),
        next < listed && button("Next", () => showAlerts(own, next))),
    ];
  });
}

function alertRow(alert) {
  const step = (event) => span("pill", alert.steps[alert.events.indexOf(event)]);
  return html("details", { class: "entry" },
    html("summary", {}, span("key", alert.key), " ", span("pill", percent(alert.probability)), " ", span("note", dateTime(alert.end))),
    totalBars(alert.totals, alert.complete),
    eventTable(alert.events, columnsIn(alert.events), [alert.steps.some(Boolean) && ["step", step]]),
    html("p", { class: "links" },
      alert.event_count > alert.events.length && span("", `These are ${alert.events.length} of ${count(alert.event_count, "event")}.`),
      link("search", { key: alert.key }, "Its real alerts")));
}
