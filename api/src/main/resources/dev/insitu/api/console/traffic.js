// The last hour's bytes, against what centralizing would take.

import { byId, show } from "./dom.js";
import { byteRate, clock, dateTime } from "./format.js";
import uPlot from "./uPlot.esm.js";

const KEPT_MS = 3_600_000;
const HEIGHT = 130;

let samples = [];
let plot;

const colour = (name) => () => getComputedStyle(document.body).getPropertyValue(name);

/** The last sample is asked for again, as some gateways may have added to it since. */
export const lastSampleMs = () => samples.at(-2)?.time ?? 0;

export function addTraffic(later) {
  const fromMs = later[0]?.time ?? Infinity;
  samples = [...samples.filter((sample) => sample.time < fromMs), ...later];
  const last = samples.at(-1);
  if (!last) return show(byId("saving"), "waiting for the sites' first figures");
  samples = samples.filter((sample) => sample.time > last.time - KEPT_MS);
  plot ??= create(byId("traffic"));
  plot.setData([
    samples.map((sample) => sample.time / 1000),
    samples.map((sample) => sample.bytes_per_minute / 60),
    samples.map((sample) => sample.central_bytes_per_minute / 60),
  ]);
  show(byId("saving"), `${Math.round(last.events_per_minute / 60).toLocaleString()} events/s · ${compare(last)}`);
}

function compare({ bytes_per_minute: ours, central_bytes_per_minute: central }) {
  return ours < central ? `${(100 * ours / central).toPrecision(2)}% of centralizing` : "no saving at present";
}

function create(holder) {
  const axis = { stroke: colour("--faint"), font: "11px system-ui", ticks: { show: false } };
  const rate = (chart, value, series) => byteRate(value ?? chart.data[series].at(-1) ?? 0);
  const line = { width: 2, points: { show: false }, value: rate };
  const chart = new uPlot({
    width: holder.clientWidth,
    height: HEIGHT,
    padding: [8, 24, 0, 0],
    cursor: { y: false, drag: { x: false } },
    scales: { y: { range: (chart, least, most) => [0, 1.1 * most || 1] } },
    axes: [
      { ...axis, size: 24, space: 110, grid: { show: false }, values: (chart, ticks) => ticks.map((s) => clock(s * 1000)) },
      { ...axis, size: 68, grid: { stroke: colour("--line"), width: 1 }, values: (chart, ticks) => ticks.map(byteRate) },
    ],
    series: [
      { label: "At", value: (chart, s) => dateTime(1000 * (s ?? chart.data[0].at(-1) ?? 0)) },
      { ...line, label: "Insitu", stroke: colour("--accent"), fill: colour("--wash") },
      { ...line, label: "Centralizing, estimated", stroke: colour("--fair") },
    ],
  }, [[], [], []], holder);
  new ResizeObserver(() => {
    if (holder.clientWidth > 0) chart.setSize({ width: holder.clientWidth, height: HEIGHT });
  }).observe(holder);
  return chart;
}
