// The rules' status, the windows that wait for a site, and the editor.

import { call } from "./api.js";
import { byId, clock, html, percent, show, some, span } from "./dom.js";

const CHECK_AFTER_MS = 250;
// A list that was asked for before a save does not have the new version yet.
const MOST_UNLISTED = 3;

const editor = byId("rule-text");
let rules = [];
let checked;
let timer;
// The version that was saved here, until it is live or will never be.
let awaited;

/** Null means that the status is not known now; an old "live" must not be left standing. */
export function showRules(latest) {
  rules = latest ?? rules.map(({ name, version, text }) => ({ name, version, text, status: "unknown", unreachable: [] }));
  const cells = (rule) => [
    span("", rule.name, span("note", ` v${rule.version}`)),
    span(`pill ${rule.status}`, rule.status),
    rule.unreachable.length > 0 && span("note", `can't hear ${some(rule.unreachable)}`),
    "lag_ms" in rule && span("note", `${Math.round(rule.lag_ms / 1000)} s behind`),
    "preparing" in rule && span("note", `v${rule.preparing.version} is ${rule.preparing.percent}% prepared`),
    "refused" in rule && span("note", `v${rule.refused.version}: ${rule.reason}`),
  ];
  show(byId("rule-states"), rules.map((rule) => html("li", { class: "row" }, cells(rule))));
  show(byId("rule-list"), rules.map((rule) =>
    html("li", {}, html("button", { class: "row", onclick: () => edit(rule.text) }, cells(rule)))));
  showActions();
  if (latest && awaited) followPreparation(latest.find((rule) => rule.name === awaited.name));
}

function followPreparation(rule) {
  const { version } = awaited;
  const say = (outcome) => show(byId("rule-outcome"), `Version ${version} ${outcome}.`);
  if (rule?.preparing?.version === version) {
    awaited.unlisted = 0;
    return say(`is preparing: ${rule.preparing.percent}%`);
  }
  if (rule?.refused?.version === version) {
    say(`was refused: ${rule.reason}`);
  } else if (rule?.version === version && rule.live_from !== null) {
    const cost = "events_per_second" in rule ? `, and costs ${rule.events_per_second.toFixed(1)} events a second` : "";
    say(`applies from ${rule.live_from > 0 ? clock(rule.live_from) : "the start"}${cost}`);
  } else if (++awaited.unlisted < MOST_UNLISTED) {
    return;
  } else {
    say("was dropped, because the rule was changed again meanwhile");
  }
  awaited = undefined;
}

export function showPending({ windows, next }) {
  show(byId("pending-count"), windows.length > 0 && `${next ? "first " : ""}${windows.length}`);
  show(byId("pending"), windows.map((pending) => html("li", { class: "row" },
    span("key", pending.key),
    span("", pending.reason ? "…" : `≥ ${percent(pending.at_least)}`),
    span("note", `${pending.rule} · ${pending.reason ? "still being evaluated" : `waits for ${some(pending.waiting_for)}`}`),
    span("note", clock(pending.end)))));
}

/** An old list, or an empty one, would pass for the present. */
export function showPendingUnknown() {
  show(byId("pending-count"));
  show(byId("pending"), html("li", { class: "row" }, span("bad", "The pending windows are not known now.")));
}

export function openEditor(streams) {
  show(byId("streams"), streams.map(declaration).join("\n\n"));
  editor.addEventListener("input", changed);
  byId("new-rule").addEventListener("click", () => edit(template(streams[0])));
  byId("save-rule").addEventListener("click", () => change("PUT", editor.value));
  byId("delete-rule").addEventListener("click", () => {
    if (confirm(`Delete ${checked.rule}? Its alerts stay.`)) change("DELETE");
  });
  edit(template(streams[0]));
}

const declaration = ({ name, columns }) =>
  [name, ...columns.map((column) => `  ${column.name} ${column.type.replace("_", " ")}${fallback(column)}`)].join("\n");

const fallback = (column) =>
  !("default" in column) ? "" : column.default === null ? " NULL" : ` DEFAULT ${column.default}`;

function template({ name, columns }) {
  const key = columns.find((column) => !column.type.startsWith("UNCERTAIN")) ?? columns[0];
  return `CREATE RULE my_rule ON ${name}
PARTITION BY ${key.name} WITHIN 10 MINUTES
HAVING COUNT(*) >= 1000
WITH PROBABILITY >= 0.9
QUIET 10 MINUTES;`;
}

function edit(text) {
  editor.value = text;
  changed();
}

function changed() {
  checked = undefined;
  awaited = undefined;
  show(byId("rule-marks"), `${editor.value}\n`);
  show(byId("rule-outcome"));
  showActions();
  clearTimeout(timer);
  timer = setTimeout(check, CHECK_AFTER_MS);
}

async function check() {
  const text = editor.value;
  const answer = await call("POST", "v1/explain", text).catch((problem) => ({ problem }));
  if (text !== editor.value) return;
  checked = answer.problem ? undefined : answer;
  show(byId("derived"), (answer.words ?? []).flatMap((part) => [html("dt", {}, part.title), html("dd", {}, part.text)]));
  showProblem(answer.problem);
  showActions();
}

function showProblem(problem) {
  editor.ariaInvalid = problem?.status === 400;
  if (!problem?.line) return show(byId("rule-problem"), problem?.detail ?? false);
  const lines = `${editor.value} \n`.split(/(?<=\n)/);
  const line = [...(lines[problem.line - 1] ?? "")];
  const before = lines.slice(0, problem.line - 1).join("") + line.slice(0, problem.column - 1).join("");
  const rest = lines.join("").slice(before.length);
  const [word] = rest.match(/^(\w+|[^])?/u);
  show(byId("rule-marks"), before, html("mark", {}, word), rest.slice(word.length));
  show(byId("rule-problem"),
    html("p", {}, `Line ${problem.line}, column ${problem.column}: ${problem.reason}`),
    html("p", { class: "note" }, problem.hint));
}

function showActions() {
  const exists = rules.some((rule) => rule.name === checked?.rule);
  byId("save-rule").disabled = !checked;
  show(byId("save-rule"), exists ? `Replace ${checked.rule}` : "Create rule");
  byId("delete-rule").hidden = !exists;
}

async function change(method, text) {
  try {
    const path = `v1/rules/${encodeURIComponent(checked.rule)}`;
    // A change that is held up on its way must undo no later one.
    const { now } = await call("GET", "v1/streams");
    const done = await call(method, path, text, undefined, now === undefined ? {} : { "Asked-At": now });
    awaited = method === "PUT" ? { ...done, unlisted: 0 } : undefined;
    showProblem(undefined);
    show(byId("rule-outcome"), `Version ${done.version} ${awaited ? "is saved" : `no longer applies from ${clock(done.effective_at)}`}.`);
  } catch (problem) {
    showProblem(problem);
  }
}
