// A grid with a cell for each site, coloured by one of three figures.

import { button, byId, html, show, span } from "./dom.js";
import { amount, byteRate, duration, some } from "./format.js";

const MOST_NAMED = 24;
const MOST_WORST = 8;
const SHADES = ["good", "fair", "poor"];

const graded = (ms, fairMs, poorMs) =>
  ms === undefined ? "unknown" : SHADES[(Math.abs(ms) >= fairMs) + (Math.abs(ms) >= poorMs)];
const figure = (ms) => (ms === undefined ? "unknown" : duration(ms));
const signed = (ms) => (ms > 0 ? "+" : "") + figure(ms);

const LENSES = {
  Health: {
    shade: (site) => (!site.reachable ? "poor" : site.down.length > 0 ? "fair" : "good"),
    text: (site) => (!site.reachable ? "unreachable" : site.down.length > 0 ? `${site.down.length} down` : "well"),
    legend: { good: "well", fair: "a machine is down", poor: "unreachable" },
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
const OUT_OF_DATE = { shade: () => "unknown", text: () => "unknown", legend: { unknown: "not known now" } };

const grid = byId("sites");
let lens = "Health";
let sites = [];
let current = true;
let across;
let pointedAt;

export function showSites(latest, troubledNodes, isCurrent) {
  const down = Map.groupBy(troubledNodes.filter((node) => node.role === "site" && node.state !== "ready"), (node) => node.group);
  sites = latest.map((site) => ({ ...site, down: (down.get(site.name) ?? []).map(({ name }) => name) }));
  current = isCurrent;
  if (grid.children.length !== sites.length) layOut();
  draw();
}

function draw() {
  const { shade, text, legend } = current ? LENSES[lens] : OUT_OF_DATE;
  const wanted = byId("site-filter").value.trim().toLowerCase();
  const found = sites.filter((site) => site.name.toLowerCase().includes(wanted));
  sites.forEach((site, i) => {
    const cell = grid.children[i];
    cell.className = `site ${shade(site)}`;
    cell.classList.toggle("dimmed", !found.includes(site));
    cell.classList.toggle("pointed", site.name === pointedAt);
    cell.title = cell.ariaLabel = `${site.name}: ${text(site)}`;
    show(cell, span("", site.name), span("", text(site)));
  });
  for (const choice of byId("lenses").children) choice.ariaPressed = choice.textContent === lens;
  show(byId("site-legend"),
    Object.entries(legend).map(([name, meaning]) => span("", span(`dot ${name}`), meaning)));
  // Small cells have no names, so those that stand out, or are looked for, are named beneath.
  const named = wanted ? found : ["poor", "fair"].flatMap((bad) => sites.filter((site) => shade(site) === bad));
  show(byId("site-worst"), sites.length > MOST_NAMED && [
    named.slice(0, MOST_WORST).map((site) => html("button", { class: shade(site), onclick: () => point(site.name) }, site.name)),
    named.length > MOST_WORST && span("", `and ${named.length - MOST_WORST} more`),
  ]);
  showDetail(found);
}

function point(name) {
  pointedAt = name;
  draw();
}

function layOut() {
  const few = sites.length <= MOST_NAMED;
  across = few ? 4 : Math.max(10, Math.ceil(Math.sqrt(sites.length)));
  grid.className = few ? "few" : "";
  grid.style.setProperty("--across", across);
  byId("site-filter").hidden = few;
  grid.replaceChildren(...sites.map((site, i) => {
    const pointHere = () => point(sites[i].name);
    return html("button", { tabindex: i === 0 ? 0 : -1, onpointerenter: pointHere, onfocus: pointHere });
  }));
}

/** Until a person points at a site, the one that is furthest behind is described. */
function showDetail(found) {
  const lag = (site) => site.lag_ms ?? Infinity;
  const pointed = found.find(({ name }) => name === pointedAt);
  const site = pointed ?? found.reduce((worst, next) => (lag(next) > lag(worst) ? next : worst), found[0]);
  if (!site || !current) return show(byId("site-detail"));
  show(byId("site-detail"), html("b", {}, site.name), pointed || found.length === 1 ? ": " : ", furthest behind: ", [
    !site.reachable && "unreachable",
    site.down.length > 0 && `${some(site.down)} down`,
    `lag ${figure(site.lag_ms)}`,
    `clock ${signed(site.clock_offset_ms)}`,
    "events_per_minute" in site && `${amount(Math.round(site.events_per_minute / 60))} events/s`,
    "bytes_per_minute" in site && byteRate(site.bytes_per_minute / 60),
  ].filter(Boolean).join(", "));
}

// The grid is one stop for the tab key, and the arrows move within it.
grid.addEventListener("keydown", (event) => {
  const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -across, ArrowDown: across }[event.key];
  if (!step) return;
  event.preventDefault();
  grid.children[[...grid.children].indexOf(event.target) + step]?.focus();
});

byId("site-filter").addEventListener("input", () => point(byId("site-filter").value.trim()));

show(byId("lenses"), Object.keys(LENSES).map((name) => button(name, () => {
  lens = name;
  draw();
})));
