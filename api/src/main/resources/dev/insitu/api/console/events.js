// Events on a timeline by site, and in a table. And a rule's totals against their bounds.

import { html, span, svg, table } from "./dom.js";
import { amount, clock, day, preciseClock, zone } from "./format.js";

export const LEFT = 56;
export const RIGHT = 48;
const TRACK = 28;
const MOST_TRACKS = 12;
const MOST_LABELLED = 60;
const LEAST_LABEL_GAP = 36;

/** Where an instant lies in a drawing of this width. */
export const scale = (firstMs, lastMs, width) => (ms) =>
  width - RIGHT - ((lastMs - ms) / Math.max(1, lastMs - firstMs)) * (width - LEFT - RIGHT - 16);

/** A drawing is as wide as its card, so that its text has the size of other text. */
export const widthOf = (card) => Math.max(300, card.clientWidth - 34);

/** The columns of the events of one stream, or of several whose names are joined by commas. */
export function columnsOf(names, streams) {
  const own = streams.filter(({ name }) => names?.split(",").includes(name));
  const all = [...(own.length > 1 ? [{ name: "stream" }] : []), ...own.flatMap(({ columns }) => columns)];
  return own.length === 0 ? undefined : [...new Map(all.map((column) => [column.name, column])).values()];
}

export const scoresOf = (columns) => columns.filter(({ type }) => type === "UNCERTAIN_BOOLEAN").map(({ name }) => name);

/** A dot's size gives the highest of the event's scores. Its label is that, after its step if it has one. */
export function timeline(events, scores, x, width, steps = new Map()) {
  const bySite = [...Map.groupBy(events, (event) => event.site)];
  if (bySite.length > MOST_TRACKS) {
    const rest = bySite.sort((one, other) => other[1].length - one[1].length).splice(MOST_TRACKS - 1);
    bySite.push([`+${rest.length}`, rest.flatMap(([, own]) => own)]);
  }
  const isScored = (event) => scores.some((name) => name in event);
  const chanceOf = (event) => (isScored(event) ? Math.max(...scores.map((name) => event[name] ?? 0)) : 1);
  const labelOf = (event) => [steps.get(event), isScored(event) && chanceOf(event).toFixed(2)].filter(Boolean).join(" ");
  const tracks = bySite.map(([site, own], row) => {
    const y = row * TRACK + 20;
    const gap = (event) => Math.max(LEAST_LABEL_GAP, 7 * labelOf(event).length);
    const crowded = (event, i) => own.length > MOST_LABELLED || own.some((other, j) =>
      Math.abs(x(other.time) - x(event.time)) < gap(event) && (chanceOf(other) - chanceOf(event) || i - j) > 0);
    return svg("g", {},
      svg("text", { x: LEFT - 12, y: y + 4, "text-anchor": "end" }, site.length > 7 ? `…${site.slice(-6)}` : site),
      svg("line", { class: "track", x1: LEFT, x2: width - RIGHT, y1: y, y2: y }),
      own.map((event, i) => [
        svg("circle", { class: "event", cx: x(event.time), cy: y, r: 3 + 3 * chanceOf(event), "fill-opacity": chanceOf(event) },
          svg("title", {}, `${event.site} at ${preciseClock(event.time)}`)),
        labelOf(event) !== "" && !crowded(event, i) &&
          svg("text", { x: x(event.time), y: y - 10, "text-anchor": "middle" }, labelOf(event)),
      ]));
  });
  return svg("svg", { class: "timeline", viewBox: `0 0 ${width} ${bySite.length * TRACK + 4}` }, tracks);
}

export function timeAxis(firstMs, lastMs, x, width) {
  const gaps = lastMs > firstMs ? Math.max(1, Math.floor(width / 220)) : 0;
  const ticks = Array.from({ length: gaps + 1 }, (_, i) => lastMs - (i * (lastMs - firstMs)) / Math.max(1, gaps));
  const text = lastMs - firstMs < 10_000 ? preciseClock : lastMs - firstMs < 2 * 86_400_000 ? clock : day;
  return svg("svg", { class: "axis", viewBox: `0 0 ${width} 16` },
    ticks.map((ms) => svg("text", { x: x(ms), y: 12, "text-anchor": "middle" }, text(ms))));
}

/** Each extra column is a heading, and a function that gives an event's cell. */
export function eventTable(events, columns, before = [], after = []) {
  const text = (value) => typeof value !== "object" ? String(value)
    : Object.entries(value ?? {}).map(([outcome, chance]) => `${outcome} (${chance})`).join(", ");
  const all = [
    ...before,
    [`time (${zone(events[0]?.time)})`, (event) => `${day(event.time)} ${preciseClock(event.time)}`],
    ["site", (event) => event.site],
    ...columns.map(({ name }) => [name, (event) => text(event[name] ?? null)]),
    ...after,
  ].filter(Boolean);
  return table(all.map(([heading]) => heading), events.map((event) => all.map(([, cell]) => cell(event))));
}

const NEEDS = { ">": "more than", ">=": "at least", "<": "less than", "<=": "at most", "=": "exactly", "<>": "anything but" };
const HOLDS = { ">": (a, b) => a > b, ">=": (a, b) => a >= b, "<": (a, b) => a < b, "<=": (a, b) => a <= b,
  "=": (a, b) => a === b, "<>": (a, b) => a !== b };

export const isMet = ({ expected, comparison, bound }) =>
  !comparison || (expected !== null && HOLDS[comparison](Number(expected), Number(bound)));

/** A bar for each total, with a tick at its bound. One that is part of a ratio, say, has neither. */
export function totalBars(totals, complete) {
  return html("div", { class: "totals" }, totals.map(({ of, expected, comparison, bound }) => {
    if (!comparison) {
      return html("div", { class: "total" }, span("key", of), span("", html("b", {}, expected === null ? "none" : amount(expected))));
    }
    const most = 1.05 * Math.max(Math.abs(expected), Math.abs(bound)) || 1;
    const share = (value) => `${Math.max(0, (100 * value) / most)}%`;
    return html("div", { class: "total" },
      span("key", of),
      span("", !complete && span("note", "so far "), html("b", {}, expected === null ? "none" : amount(expected)),
        span("note", ` needs ${NEEDS[comparison]} ${Number(bound).toLocaleString([], { maximumFractionDigits: 9 })}`)),
      svg("svg", { class: "whole", height: 10, "aria-hidden": "true" },
        svg("rect", { class: "rail", y: 2, width: "100%", height: 6, rx: 3 }),
        svg("rect", { class: isMet({ expected, comparison, bound }) ? "reached" : "event", y: 2, width: share(expected), height: 6, rx: 3 }),
        svg("line", { class: "bound", x1: share(bound), x2: share(bound), y1: 0, y2: 10 })));
  }));
}
