// The start page: the latest alerts, and how the cluster is doing.

import { followAlerts } from "./alerts.js";
import { byId, remember } from "./dom.js";
import { showEvidence } from "./evidence.js";
import { followHealth } from "./health.js";
import { followPending } from "./pending.js";
import { markRow } from "./records.js";
import { followRules } from "./rules.js";

let opened;

function showAlert(offset) {
  opened = offset;
  markRow(byId("alerts"), offset);
  showEvidence(byId("evidence"), offset);
}

function choose(offset) {
  remember("watch", { alert: offset });
  showAlert(offset);
}

/** What a person is reading stays put, so only the first alert opens by itself. */
function openFirst() {
  const first = byId("alerts").querySelector("a.row");
  if (opened === undefined && first && byId("evidence").checkVisibility()) showAlert(first.dataset.offset);
  markRow(byId("alerts"), opened);
}

export const watchPage = {
  name: "watch",
  title: "Watch",
  start() {
    followAlerts(choose, openFirst);
    followHealth();
    followRules();
    followPending();
  },
  open(params) {
    if (!params.has("alert")) return openFirst();
    if (byId("evidence").checkVisibility()) showAlert(params.get("alert"));
    else location.replace(`#alert?offset=${encodeURIComponent(params.get("alert"))}`);
  },
};
