// A grid with a cell for each site, coloured by one of three figures.

import { byId, byteRate, duration, html, show, span } from "./dom.js";

const MOST_NAMED = 24;
const SHADES = ["good", "fair", "poor"];

const graded = (ms, fairMs, poorMs) =>
  ms === undefined ? "unknown" : SHADES[(Math.abs(ms) >= fairMs) + (Math.abs(ms) >= poorMs)];
const figure = (ms) => (ms === undefined ? "unknown" : duration(ms));
const signed = (ms) => (ms > 0 ? "+" : "") + figure(ms);

const LENSES = {
  Reach: {
    shade: (site) => (site.reachable ? "good" : "poor"),
    text: (site) => (site.reachable ? "heard" : "unheard"),
    legend: { good: "reachable", poor: "unreachable" },
  },
  Lag: {
    shade: (site) => graded(site.lag_ms, 1000, 2000),
    text: (site) => figure(site.lag_ms),
    legend: { good: "under 1 s", fair: "under 2 s", poor: "2 s or more" },
  },
  Clock: {
    shade: (site) => graded(site.clock_offset_ms, 250, 5000),
    text: (site) => signed(site.clock_offset_ms),
    legend: { good: "within 250 ms", fair: "within 5 s", poor: "further off" },
  },
};

let lens = "Reach";
let sites = [];
let pointedAt;

export function showSites(latest) {
  sites = latest;
  const grid = byId("sites");
  if (grid.children.length !== sites.length) layOut(grid);
  const { shade, text, legend } = LENSES[lens];
  sites.forEach((site, i) => {
    const cell = grid.children[i];
    cell.className = `site ${shade(site)}`;
    cell.ariaLabel = `${site.name}: ${text(site)}`;
    show(cell, span("", site.name), span("", text(site)));
  });
  for (const button of byId("lenses").children) button.ariaPressed = button.textContent === lens;
  show(byId("site-legend"),
    Object.entries(legend).map(([name, meaning]) => span("", span(`dot ${name}`), meaning)));
  showDetail();
}

function layOut(grid) {
  const few = sites.length <= MOST_NAMED;
  grid.className = few ? "few" : "";
  grid.style.setProperty("--across", few ? 4 : Math.max(10, Math.ceil(Math.sqrt(sites.length))));
  grid.replaceChildren(...sites.map((site, i) => {
    const point = () => {
      pointedAt = i;
      showDetail();
    };
    return html("button", { onpointerenter: point, onfocus: point });
  }));
}

/** Until a person points at a site, the one that is furthest behind is described. */
function showDetail() {
  const lag = (site) => site.lag_ms ?? Infinity;
  const site = sites[pointedAt] ?? sites.reduce((worst, next) => (lag(next) > lag(worst) ? next : worst));
  const rates = site.events_per_minute === undefined ? ""
    : `, ${Math.round(site.events_per_minute / 60).toLocaleString()} events/s, ${byteRate(site.bytes_per_minute / 60)}`;
  show(byId("site-detail"), html("b", {}, site.name),
    `${sites[pointedAt] ? "" : ", furthest behind"}: lag ${figure(site.lag_ms)}, clock ${signed(site.clock_offset_ms)}${rates}`);
}

show(byId("lenses"), Object.keys(LENSES).map((name) => html("button", {
  onclick: () => {
    lens = name;
    if (sites.length > 0) showSites(sites);
  },
}, name)));
