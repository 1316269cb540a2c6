// One alert: its events by site and time, and how its probability rose.

import { get } from "./api.js";
import { byId, clock, duration, html, percent, preciseClock, show, some, span, svg } from "./dom.js";

const LEFT = 56;
const RIGHT = 64;
const TRACK = 28;
const PLOT = 96;
const LEAST_LABEL_GAP = 36;
const LEAST_SHOWN = 0.001;

let wanted;

export async function showEvidence(alert) {
  wanted = alert;
  const [rise, { streams }] = await Promise.all([get(`v1/alerts/${alert.offset}/rise`), get("v1/streams")])
    .catch((problem) => [{ problem }, { streams: [] }]);
  if (wanted !== alert) return;
  const columns = streams.find((stream) => stream.name === rise.stream)?.columns;
  const events = alert.events.toSorted((one, other) => one.time - other.time);
  const card = byId("evidence");
  const unheard = alert.unheard.length > 0 ? ` · judged without ${some(alert.unheard)}` : "";
  show(
    card,
    html("h2", {}, span("key", alert.key), span("pill", `${alert.rule} v${alert.version}`),
      span("aside", percent(alert.probability))),
    html("p", { class: "note" },
      `${alert.type === "revision" ? "Revised" : "Raised"} at ${clock(alert.raised_at)}, ` +
      `${duration(alert.raised_at - alert.end)} after the window's last event${unheard}`),
    columns ? details(alert, events, columns, rise, Math.max(420, card.clientWidth - 32))
      : html("p", { class: "bad" }, `The evidence can't be shown now: ${rise.problem.detail}`),
  );
}

function details(alert, events, columns, rise, width) {
  const firstMs = events[0]?.time ?? alert.end;
  const spanMs = Math.max(1, alert.end - firstMs);
  const x = (ms) => width - RIGHT - ((alert.end - ms) / spanMs) * (width - LEFT - RIGHT - 16);
  const scores = columns.filter((column) => column.type === "UNCERTAIN_BOOLEAN").map(({ name }) => name);
  const used = scores.filter((name) => rise.text.split(/\W+/).includes(name));
  // A few of a large window's events often prove nothing by themselves, and a line at 0% would mislead.
  const rose = rise.complete || rise.steps.some((step) => step.probability >= LEAST_SHOWN);
  return [
    html("h3", {}, used.length > 0 ? `Events by site, with the chance of ${used.join(" or ")}` : "Events by site"),
    timeline(events, used, x, width),
    rose && html("h3", {}, "How the probability rose, computed from the events shown"),
    rose && risePlot(alert, rise, firstMs, x, width),
    !rise.complete && html("p", { class: "note" },
      `The alert carries only some of its window's events${rose ? ", so the line is a lower bound" : ""}. ` +
      `All of them give ${percent(alert.probability)}.`),
    table(events, columns, rose ? rise : null),
    html("details", {}, html("summary", {}, "The rule, as it was then"), html("pre", {}, rise.text)),
  ];
}

function timeline(events, scores, x, width) {
  const sites = Map.groupBy(events, (event) => event.site);
  const tracks = [...sites].map(([site, own], row) => {
    const y = row * TRACK + 20;
    const chances = own.map((event) => (scores.length > 0 ? Math.max(...scores.map((name) => event[name] ?? 0)) : 1));
    const crowded = (i) => own.some((other, j) =>
      Math.abs(x(other.time) - x(own[i].time)) < LEAST_LABEL_GAP && (chances[j] - chances[i] || i - j) > 0);
    return svg("g", {},
      svg("text", { x: LEFT - 12, y: y + 4, "text-anchor": "end" }, site),
      svg("line", { class: "track", x1: LEFT, x2: width - RIGHT, y1: y, y2: y }),
      own.flatMap((event, i) => [
        svg("circle", { class: "event", cx: x(event.time), cy: y, r: 3 + 3 * chances[i], "fill-opacity": chances[i] },
          svg("title", {}, preciseClock(event.time))),
        scores.length > 0 && !crowded(i) &&
          svg("text", { x: x(event.time), y: y - 10, "text-anchor": "middle" }, chances[i].toFixed(2)),
      ]));
  });
  return svg("svg", { id: "timeline", viewBox: `0 0 ${width} ${sites.size * TRACK + 4}` }, tracks);
}

function risePlot(alert, rise, firstMs, x, width) {
  const y = (chance) => 8 + (1 - chance) * PLOT;
  const end = x(alert.end);
  const steps = rise.steps.map((step) => `H${x(step.time)}V${y(step.probability)}`).join("");
  const line = `M${LEFT},${y(0)}${steps}H${end}`;
  const label = (at, level, anchor, text) => svg("text", { x: at, y: level, "text-anchor": anchor }, text);
  return svg("svg", { id: "rise", viewBox: `0 0 ${width} ${PLOT + 28}` },
    svg("path", { class: "risen", d: `${line}V${y(0)}Z` }),
    [0, 1].flatMap((chance) => [
      svg("line", { class: "track", x1: LEFT, x2: end, y1: y(chance), y2: y(chance) }),
      label(LEFT - 12, y(chance) + 4, "end", `${100 * chance}%`),
    ]),
    svg("line", { class: "threshold", x1: LEFT, x2: end, y1: y(rise.threshold), y2: y(rise.threshold) }),
    label(LEFT, y(rise.threshold) + (rise.threshold > 0.5 ? 14 : -5), "start", `threshold ${rise.threshold}`),
    svg("path", { class: "rise", d: line }),
    svg("circle", { class: "verdict", cx: end, cy: y(alert.probability), r: 4.5 }),
    label(end + 10, y(alert.probability) + 4, "start", "alert"),
    firstMs < alert.end && label(x(firstMs), y(0) + 16, "middle", preciseClock(firstMs)),
    label(end, y(0) + 16, "middle", preciseClock(alert.end)));
}

function table(events, columns, rise) {
  const row = (tag, cells) => html("tr", {}, cells.map((cell) => html(tag, {}, cell)));
  const text = (value) => typeof value !== "object" ? String(value)
    : Object.entries(value ?? {}).map(([outcome, chance]) => `${outcome} (${chance})`).join(", ");
  const soFar = (event) => {
    const { probability } = rise.steps.find((step) => step.site === event.site && step.seq === event.seq);
    if (rise.complete) return percent(probability);
    return probability < LEAST_SHOWN ? "–" : `≥ ${percent(probability)}`;
  };
  return html("div", { class: "scroll" }, html("table", {},
    html("thead", {}, row("th", ["time", "site", ...columns.map(({ name }) => name), ...(rise ? ["match so far"] : [])])),
    html("tbody", {}, events.map((event) => row("td", [
      preciseClock(event.time), event.site, ...columns.map(({ name }) => text(event[name] ?? null)),
      ...(rise ? [soFar(event)] : []),
    ])))));
}
