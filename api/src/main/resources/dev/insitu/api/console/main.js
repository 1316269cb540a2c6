// Signs in, switches between the two views, and keeps them current.

import { followAlerts } from "./alerts.js";
import { get, getStatus, token, whileSeen } from "./api.js";
import { byId, show, span } from "./dom.js";
import { openEditor, showPending, showPendingUnknown, showRules } from "./rules.js";
import { showSites } from "./sites.js";
import { addTraffic, lastSampleMs } from "./traffic.js";

// Any coordinator knows the rules' status. The overview and the pending windows may have to be
// fetched from the active team, over a long link, so they are asked for less often.
const RULES_EVERY_MS = 1000;
const REMOTE_EVERY_MS = 3000;

const view = () => (location.hash === "#rules" ? "rules" : "watch");
const showHealth = (shade, text) => show(byId("health"), span(`dot ${shade}`), text);

function switchView() {
  for (const name of ["watch", "rules"]) {
    byId(`${name}-view`).hidden = name !== view();
    document.querySelector(`nav a[href="#${name}"]`).ariaCurrent = name === view() ? "page" : null;
  }
}

function start(streams) {
  let following = false;
  byId("sign-in").hidden = true;
  switchView();
  addEventListener("hashchange", switchView);
  openEditor(streams);

  whileSeen(RULES_EVERY_MS, async () => {
    const { rules } = await getStatus("v1/rules");
    showRules(rules);
  }, () => showRules(null));

  whileSeen(REMOTE_EVERY_MS, async () => {
    showPending(await getStatus("v1/pending?limit=50"));
  }, showPendingUnknown);

  whileSeen(REMOTE_EVERY_MS, async () => {
    const { active, records, sites, traffic } = await getStatus(`v1/overview?since=${lastSampleMs()}`);
    const heard = sites.filter((site) => site.reachable).length;
    showHealth(
      heard === sites.length ? "good" : "fair",
      `${heard} of ${sites.length} sites reachable · judged at ${active}`,
    );
    showSites(sites);
    addTraffic(traffic);
    if (!following) followAlerts(records);
    following = true;
  }, (problem) => showHealth("poor", `Out of date: ${problem.detail ?? "no answer"}`));
}

async function signIn() {
  try {
    const { streams } = await get("v1/streams");
    await get("v1/alerts?limit=1");
    start(streams);
  } catch (problem) {
    byId("sign-in").hidden = false;
    show(byId("sign-in-problem"), problem.status === 401 ? "That is not a token of this cluster." : problem.detail);
  }
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  token.set(byId("token").value.trim());
  signIn();
});

// A fragment never reaches a server or its logs. It is taken out of the address at once.
if (location.hash.startsWith("#token=")) {
  token.set(location.hash.slice("#token=".length));
  history.replaceState(null, "", location.pathname);
}
if (token.get()) signIn();
else byId("sign-in").hidden = false;
