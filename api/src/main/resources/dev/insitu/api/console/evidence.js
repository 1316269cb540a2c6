// One alert: why it was raised, its events by site and time, and its revisions.

import { address, get, isPassing } from "./api.js";
import { byId, html, link, span, svg } from "./dom.js";
import { LEFT, columnsOf, eventTable, isMet, scale, scoresOf, timeAxis, timeline, totalBars, widthOf } from "./events.js";
import { count, dateTime, duration, percent, some } from "./format.js";
import { load } from "./loading.js";
import { severityOf } from "./records.js";

const PLOT = 84;
const LEAST_SHOWN = 0.001;

export const alertPage = {
  name: "alert",
  open: (params) => showEvidence(byId("alert-evidence"), params.get("offset"), params.get("shadow")),
};

const pathOf = (offset) => `v1/alerts/${encodeURIComponent(offset)}`;

export function showEvidence(card, offset, shadow) {
  load(card, async (isWanted, outdatedIf) => {
    const { alert, history, window, drawIn } = await fetchEvidence(offset, shadow);
    outdatedIf(async () => (await get(address(pathOf(offset), { shadow }))).history.at(-1)?.offset !== history.at(-1)?.offset);
    return [heading(alert, window), drawIn(widthOf(card))];
  });
}

/** The alert, and a function that draws all but its heading at a width. */
export async function fetchEvidence(offset, shadow) {
  const [{ record: alert, history, window }, rise, { streams }] = await Promise.all([
    get(address(pathOf(offset), { shadow })),
    // An alert can outlive its rule's text.
    get(address(`${pathOf(offset)}/rise`, { shadow })).catch((problem) => (isPassing(problem) ? Promise.reject(problem) : undefined)),
    get("v1/streams"),
  ]);
  const lookups = columnsIn(alert.events).filter(({ name }) => name.includes("("));
  const columns = columnsOf(window?.stream, streams)?.concat(lookups) ?? columnsIn(alert.events);
  const others = columns.filter(({ name }) => name !== window?.column);
  return { alert, history, window, drawIn: (width) => [deed(alert), revisions(alert, history), reasons(alert), details(alert, others, rise, width)] };
}

export const columnsIn = (events) =>
  [...new Set(events.flatMap(Object.keys))].filter((name) => !["time", "site", "seq"].includes(name)).map((name) => ({ name }));

function heading(alert, window) {
  const { stream, column } = window ?? {};
  return [
    html("h2", {}, span("key", alert.key), span("pill", `${alert.rule}${alert.shadow ? " shadow" : ""} v${alert.version}`),
      severityOf(alert), span("aside", percent(alert.probability))),
    html("p", { class: "note" },
      `${alert.type === "revision" ? "Revised" : "Raised"} ${dateTime(alert.raised_at)}, ` +
      `${duration(alert.raised_at - alert.end)} after the window's last event`),
    html("p", { class: "links" },
      Boolean(window) && [
        link("investigate", { stream, column, value: alert.key }, "Investigate this key"),
        link("investigate", { ...window, value: alert.key }, "All events of this window"),
      ],
      link("search", { key: alert.key }, "Its other alerts"),
      !alert.shadow && link("cases", { key: alert.key, status: "all" }, "Its cases"),
      link("alert", { offset: alert.offset, shadow: alert.shadow }, "Link to this alert")),
  ];
}

function deed({ action, key }) {
  if (!action) return false;
  const list = link("lists", { list: action.list, from: key }, action.list);
  return action.acted
    ? html("p", { class: "note" }, "This alert put the key on ", list, "expires_at" in action && ` until ${dateTime(action.expires_at)}`, ".")
    : html("p", { class: "note bad" }, "This alert did not put the key on ", list, `: ${action.reason}.`);
}

function revisions(alert, history) {
  const others = history.filter((other) => other.offset !== alert.offset);
  if (others.length === 0 && alert.unheard.length === 0) return false;
  return html("div", { class: "revisions" },
    alert.unheard.length > 0 && html("p", {}, `This leaves out ${some(alert.unheard)}, which could not be reached.`),
    others.map((other) => html("p", {},
      other.type === "alert" ? "It revises " : other.offset < alert.offset ? "It follows " : "It was later changed by ",
      link("alert", { offset: other.offset, shadow: alert.shadow }, `the ${other.type} of ${dateTime(other.raised_at)}`),
      `, which gives ${percent(other.probability)}${other.unheard.length > 0 ? ` without ${some(other.unheard)}` : ""}.`)));
}

/** Older records have no count and no totals. */
function reasons(alert) {
  if (!("event_count" in alert)) return false;
  const events = alert.complete ? `the window's ${count(alert.event_count, "relevant event")}`
    : `${count(alert.event_count, "event")}; the window may have more`;
  if (alert.totals.length === 0) return html("p", { class: "note" }, `The pattern was found among ${events}.`);
  return [
    html("h3", {}, `Expected totals over ${events}`),
    totalBars(alert.totals, alert.complete),
    alert.probability < 1 && !alert.totals.every(isMet) && html("p", { class: "note" },
      "Each event counts by its chance, so an expected total can lie under a bound that is probably met."),
  ];
}

function details(alert, columns, rise, width) {
  const steps = new Map(alert.events.map((event, i) => [event, alert.steps?.[i]]));
  const events = alert.events.toSorted((one, other) => one.time - other.time);
  const firstMs = events[0]?.time ?? alert.end;
  const x = scale(firstMs, alert.end, width);
  const used = scoresOf(columns).filter((name) => rise?.text.split(/\W+/).includes(name));
  // A few of a large window's events often prove nothing by themselves, and a line at 0% would mislead.
  // Under SETTLE the other events may lower the probability too, so a part says nothing about the whole.
  const rose = Boolean(rise) && (rise.complete || (rise.lower_bounds && rise.steps.some((step) => step.probability >= LEAST_SHOWN)));
  const soFar = (event) => {
    const { probability } = rise.steps.find((step) => step.site === event.site && step.seq === event.seq);
    if (rise.complete) return percent(probability);
    return probability < LEAST_SHOWN ? "–" : `≥ ${percent(probability)}`;
  };
  return [
    html("h3", {}, used.length > 0 ? `Events by site, with the chance of ${used.join(" or ")}` : "Events by site"),
    timeline(events, used, x, width, steps),
    rose && [html("h3", {}, "How the probability rose, computed from the events shown"), risePlot(alert, rise, x, width)],
    timeAxis(firstMs, alert.end, x, width),
    (rise?.complete === false || alert.event_count > events.length) && html("p", { class: "note" },
      `The alert carries only some of its window's events${rose && !rise.complete ? ", so the line is a lower bound" : ""}. ` +
      `All of them give ${percent(alert.probability)}.`),
    eventTable(events, columns,
      [Boolean(alert.steps?.some(Boolean)) && ["step", (event) => span("pill", steps.get(event))]],
      [rose && ["match so far", soFar]]),
    Boolean(rise) && html("details", {}, html("summary", {}, "The rule, as it was then"), html("pre", {}, rise.text)),
  ];
}

function risePlot(alert, rise, x, width) {
  const y = (chance) => 8 + (1 - chance) * PLOT;
  const end = x(alert.end);
  const steps = rise.steps.map((step) => `H${x(step.time)}V${y(step.probability)}`).join("");
  const line = `M${LEFT},${y(0)}${steps}H${end}`;
  const label = (at, level, anchor, text) => svg("text", { x: at, y: level, "text-anchor": anchor }, text);
  return svg("svg", { class: "rising", viewBox: `0 0 ${width} ${PLOT + 14}` },
    svg("path", { class: "risen", d: `${line}V${y(0)}Z` }),
    [0, 1].map((chance) => [
      svg("line", { class: "track", x1: LEFT, x2: end, y1: y(chance), y2: y(chance) }),
      label(LEFT - 12, y(chance) + 4, "end", `${100 * chance}%`),
    ]),
    svg("line", { class: "threshold", x1: LEFT, x2: end, y1: y(rise.threshold), y2: y(rise.threshold) }),
    label(LEFT, y(rise.threshold) + (rise.threshold > 0.5 ? 14 : -5), "start", `alert from ${percent(rise.threshold)}`),
    svg("path", { class: "rise", d: line }),
    svg("circle", { class: "verdict", cx: end, cy: y(alert.probability), r: 4.5 }),
    label(end + 10, y(alert.probability) + 4, "start", "alert"));
}
