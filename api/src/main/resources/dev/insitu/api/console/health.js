// The line at the top, which is green only while every site, machine and rule is known to be well.

import { elsewhere, signOut } from "./account.js";
import { getStatus, whileSeen } from "./api.js";
import { button, byId, html, show, span } from "./dom.js";
import { count } from "./format.js";
import { onRules } from "./rules.js";
import { showSites } from "./sites.js";
import { addTraffic, lastSampleMs } from "./traffic.js";

// The overview may have to be fetched from the active team, over a long link.
const OVERVIEW_EVERY_MS = 3000;

// Asking the machines costs a message to each, so many are asked less often. All viewers share one answer.
const MACHINES_EVERY_MS = 3000;
const MS_PER_MACHINE = 25;
const MOST_LISTED = 50;

let overview;
let outage;
let isRefused;
// The machines that are not ready, or need attention. It is undefined while that is not known.
let troubled;
let late = [];

export function followHealth() {
  onRules((rules) => {
    late = rules.filter((rule) => "lag_ms" in rule);
    showHealth();
  });

  whileSeen(OVERVIEW_EVERY_MS, async () => {
    overview = await getStatus(`v1/overview?since=${lastSampleMs()}`);
    outage = undefined;
    addTraffic(overview.traffic);
    showHealth();
  }, (problem) => {
    outage = problem.detail ?? "no answer";
    isRefused = problem.status === 401;
    showHealth();
  });

  let periodMs = 2 * MACHINES_EVERY_MS;
  whileSeen(MACHINES_EVERY_MS, async () => {
    const { nodes } = await getStatus(`v1/nodes?max_age=${periodMs}`);
    periodMs = Math.max(MACHINES_EVERY_MS, MS_PER_MACHINE * nodes.length);
    troubled = nodes.filter((node) => node.state !== "ready" || node.detail);
    showHealth();
    return periodMs / 2;
  }, () => {
    troubled = undefined;
    showHealth();
  });
}

function showHealth() {
  showMachines(troubled ?? []);
  if (overview) showSites(overview.sites, troubled ?? [], !outage);
  showTeams(outage ? undefined : overview);
  if (outage) return show(byId("health"), span("dot poor"), `Out of date: ${outage}`, isRefused ? [". ", button("Sign in again", signOut)] : elsewhere());
  if (!overview) return;
  const { sites } = overview;
  const heard = sites.filter((site) => site.reachable).length;
  const down = troubled?.filter((node) => node.state !== "ready") ?? [];
  const worries = [
    down.length > 0 && `${count(down.length, "machine")} down or not ready`,
    troubled?.length > down.length && `${count(troubled.length - down.length, "warning")}`,
    late.length > 0 && `${count(late.length, "rule")} late`,
    lacksStandby(overview) && "no warm standby",
  ].filter(Boolean);
  const shade = heard < sites.length || worries.length > 0 ? "fair" : troubled ? "good" : "unknown";
  const rest = worries.length > 0 ? worries : [troubled ? "all machines ready" : "machines not checked yet"];
  show(byId("health"), span(`dot ${shade}`), [`${heard} of ${sites.length} sites reachable`, ...rest].join(" · "));
}

// An older coordinator says nothing of a standby.
function lacksStandby({ standby }) {
  return standby !== undefined && standby.state !== "warm" && standby.state !== "off";
}

function showTeams(known) {
  const standby = known?.standby;
  show(byId("teams"),
    known !== undefined && html("li", { class: "row" }, span("", known.active), span("pill", "active")),
    standby !== undefined && html("li", { class: "row" },
      span("", standby.team ?? "no standby"),
      span(lacksStandby(known) ? "pill pending" : "pill", standby.state.replace("_", "-")),
      span("note whole", standby.detail)));
}

function showMachines(nodes) {
  byId("machines-card").hidden = nodes.length === 0;
  const words = { ready: "warning", not_ready: "not ready", no_answer: "no answer" };
  const worstFirst = nodes.toSorted((one, other) => (one.state === "ready") - (other.state === "ready"));
  show(byId("machines"),
    worstFirst.slice(0, MOST_LISTED).map((node) => html("li", { class: "row" },
      span("", node.name, span("note", node.role === "site" ? ` at ${node.group}` : " coordinator")),
      span(`pill ${node.state === "ready" ? "pending" : "down"}`, words[node.state]),
      node.detail !== "" && span("note whole", node.detail))),
    nodes.length > MOST_LISTED && html("li", { class: "row note" }, `and ${nodes.length - MOST_LISTED} more`));
}
