// The page of rules, and their editor. It changes only the version of a rule that its user has seen.

import { address, call, exchange, get, isPassing, newChange, patiently } from "./api.js";
import { backtest, forgetBacktest, isTried, noteText, startBacktests } from "./backtest.js";
import { button, byId, html, remember, show } from "./dom.js";
import { drafts } from "./drafts.js";
import { amount, dateTime, duration } from "./format.js";
import { precisionOf } from "./precision.js";
import { onRules, pathOf, ruleRow, sentEvents } from "./rules.js";
import { allShadows, shadowOf, showVersions, startVersions } from "./versions.js";

const CHECK_AFTER_MS = 250;
// A list that was asked for before a save does not have the new version yet.
const MOST_UNLISTED = 3;
const NEW_RULE = "";
const UNTRIED = "This text has not been tried on recent events, so it may raise any number of alerts. Put it in force anyway?";

const editor = byId("rule-text");
let rules = [];
let workMs = new Map();
let template;
// The name of the rule that is open, and its draft. There is no draft while the rule is being fetched.
let name;
let draft;
let checked;
let timer;
let changing = false;
// The version that was saved here, until it is live or will never be.
let awaited;

const shadowPath = (rule) => address(pathOf(rule), { shadow: true });
const listed = (wanted) => rules.find((rule) => rule.name === wanted);

export const rulesPage = {
  name: "rules",
  title: "Rules",
  start(main, { streams }) {
    template = templateFor(streams[0]);
    show(byId("streams"), streams.map((stream) => stream.text).join("\n\n"));
    editor.addEventListener("input", () => edit({ ...draft, text: editor.value }));
    startBacktests(showActions);
    startVersions(main, VERSION_ACTIONS);
    byId("shadow-rule").addEventListener("click", runAsShadow);
    byId("try-rule").addEventListener("click", () => backtest(editor.value, Number(byId("try-span").value)));
    byId("save-rule").addEventListener("click", () => {
      if (isTried(editor.value) || confirm(UNTRIED)) change("PUT", checked.rule, checked.rule === name && draft.etag);
    });
    byId("discard-draft").addEventListener("click", discard);
    byId("delete-rule").addEventListener("click", () => {
      if (confirm(`Delete ${name}? Its alerts stay.`)) change("DELETE", name, draft.etag);
    });
    onRules((latest, current) => {
      rules = latest;
      showList();
      if (current && awaited) followPreparation(rules.find((rule) => rule.name === awaited.name));
    });
  },
  open(params) {
    open(params.get("name") ?? NEW_RULE);
    if (params.has("name")) byId("editor-card").scrollIntoView({ block: "nearest" });
    // Only a token that may administer is told what the rules cost the coordinators.
    get("v1/costs").then((costs) => (workMs = new Map(costs.rules.map((rule) => [rule.name, rule.work_ms]))), () => {});
  },
};

function templateFor(stream) {
  const key = stream?.columns.find((column) => !column.type.startsWith("UNCERTAIN"));
  return `CREATE RULE my_rule ON ${stream?.name ?? "my_stream"}
PARTITION BY ${key?.name ?? "my_key"} WITHIN 10 MINUTES
HAVING COUNT(*) >= 1000
WITH PROBABILITY >= 0.9
QUIET 10 MINUTES;`;
}

function showList() {
  showVersions(name, listed(name));
  show(byId("rule-list"), [...rules, ...allShadows().filter((shadow) => !listed(shadow.name))].map((rule) => {
    const row = ruleRow(rule, address("#rules", { name: rule.name }),
      !rule.shadow && precisionOf(rule.name),
      sentEvents(rule),
      workMs.has(rule.name) && `has taken ${duration(workMs.get(rule.name))} of the coordinators' time`,
      !rule.shadow && shadowOf(rule.name) && "has a shadow",
      drafts.get(rule.name) && "you have an unsaved draft");
    row.firstChild.ariaCurrent = rule.name === name || null;
    return row;
  }));
}

/** The text that was last put under this name, with its tag. It is undefined if there is no such rule. */
async function fetchRule(wanted) {
  try {
    const { text, headers } = await patiently(() => exchange("GET", pathOf(wanted)));
    const rule = JSON.parse(text);
    return { base: (rule.preparing ?? rule).text, etag: headers.get("ETag") };
  } catch (problem) {
    if (problem.status !== 404) throw problem;
  }
}

async function open(wanted) {
  if (wanted !== name) forgetBacktest();
  name = wanted;
  show(byId("rule-conflict"));
  const known = drafts.get(name) ?? (name === NEW_RULE && { text: template, base: template });
  edit(known || undefined);
  if (known) return;
  try {
    const rule = (await fetchRule(wanted)) ?? (await get(shadowPath(wanted)).then(({ text }) => ({ base: text }), () => {}));
    if (name !== wanted || draft) return;
    if (rule) edit({ ...rule, text: rule.base });
    else showProblem({ detail: `There is no rule named ${wanted}.` });
  } catch (problem) {
    if (name === wanted) showProblem(problem, () => open(wanted));
  }
}

function discard() {
  drafts.drop(name);
  open(name);
}

function edit(later) {
  draft = later;
  checked = undefined;
  awaited = undefined;
  if (draft) drafts.keep(name, draft);
  if (editor.value !== (draft?.text ?? "")) editor.value = draft?.text ?? "";
  editor.disabled = !draft;
  show(byId("rule-marks"), `${editor.value}\n`);
  show(byId("rule-outcome"));
  showActions();
  clearTimeout(timer);
  if (draft) timer = setTimeout(check, CHECK_AFTER_MS);
}

async function check() {
  const text = editor.value;
  const answer = await call("POST", "v1/explain", text).catch((problem) => ({ problem }));
  if (text !== editor.value) return;
  checked = answer.problem ? undefined : answer;
  showDerived(answer.words ?? []);
  showProblem(answer.problem, check);
  showActions();
}

/** What the rule means comes first. How sites and coordinators share the work is for those who ask. */
function showDerived(words) {
  const isPlain = ({ title }) => ["Filter", "Note"].includes(title);
  const terms = (parts) => parts.map((part) => [html("dt", {}, part.title), html("dd", {}, part.text)]);
  show(byId("derived"), terms(words.filter(isPlain)));
  show(byId("derived-details"), terms(words.filter((part) => !isPlain(part))));
}

function showProblem(problem, retry) {
  editor.ariaInvalid = problem?.status === 400;
  const holder = byId("rule-problem");
  if (!problem?.line) {
    return holder.replaceChildren(...(problem ? [problem.detail, " "] : []), ...(problem && retry ? [button("Try again", retry)] : []));
  }
  const lines = `${editor.value} \n`.split(/(?<=\n)/);
  const line = [...(lines[problem.line - 1] ?? "")];
  const before = lines.slice(0, problem.line - 1).join("") + line.slice(0, problem.column - 1).join("");
  const rest = lines.join("").slice(before.length);
  const [word] = rest.match(/^(\w+|[^])?/u);
  show(byId("rule-marks"), before, html("mark", {}, word), rest.slice(word.length));
  show(holder,
    html("p", {}, `Line ${problem.line}, column ${problem.column}: ${problem.reason}`),
    html("p", { class: "note" }, problem.hint));
}

function showActions() {
  const exists = Boolean(draft?.etag);
  const unsaved = Boolean(draft) && draft.text !== draft.base;
  noteText(editor.value);
  byId("try-rule").disabled = !checked;
  byId("shadow-rule").disabled = !checked;
  byId("try-rule").classList.toggle("primary", !isTried(editor.value));
  byId("save-rule").classList.toggle("primary", isTried(editor.value));
  byId("save-rule").disabled = !checked || changing;
  show(byId("save-rule"), exists && (checked?.rule ?? name) === name ? `Replace ${name}` : "Create rule");
  byId("delete-rule").hidden = !exists;
  byId("discard-draft").hidden = !unsaved;
  show(byId("draft-state"), unsaved && "draft, kept in this browser");
  showList();
}

/** A change that is held up on its way must undo no later one. Without a tag, it succeeds only if there is no such rule. */
async function send(method, path, text, etag) {
  return exchange(method, path, text, undefined, { ...(await newChange()), ...(etag ? { "If-Match": etag } : { "If-None-Match": "*" }) });
}

async function change(method, target, etag) {
  if (changing) return;
  const [opened, text] = [name, method === "PUT" ? editor.value : undefined];
  const stays = () => name === opened && (text === undefined || text === editor.value);
  changing = true;
  showActions();
  show(byId("rule-conflict"));
  try {
    const answer = await send(method, pathOf(target), text, etag);
    if (stays()) onChanged(target, text, JSON.parse(answer.text), answer.headers.get("ETag"));
    else if (name === opened && target === name) edit({ ...draft, base: text, etag: answer.headers.get("ETag") });
  } catch (problem) {
    const fail = (failure) => name === opened && showProblem(failure, () => change(method, target, etag));
    if (problem.status !== 412) fail(problem);
    else await fetchRule(target).then((theirs) => name === opened && showConflict(method, target, theirs), fail);
  } finally {
    changing = false;
    showActions();
  }
}

/** Changes a shadow, or puts a text in force that the cluster has already. */
async function changeVersion(request, onDone) {
  const opened = name;
  try {
    const answer = await send(...request);
    if (name === opened) onDone(JSON.parse(answer.text));
  } catch (problem) {
    if (name === opened) showProblem(problem, isPassing(problem) ? () => changeVersion(request, onDone) : undefined);
  }
  byId("rule-outcome").parentNode.scrollIntoView({ block: "nearest" });
}

function putInForce(how, { version, text }, etag) {
  changeVersion(["POST", address(`${pathOf(name)}/${how}`, { version }), undefined, etag], (done) => {
    const hasOwnDraft = Boolean(draft) && draft.text !== draft.base;
    edit({ text: hasOwnDraft ? draft.text : text, base: text, etag: done.etag });
    awaited = { ...done, unlisted: 0 };
    show(byId("rule-outcome"), `Version ${done.version} is saved.`);
  });
}

function runAsShadow() {
  const [target, text] = [checked.rule, editor.value];
  changeVersion(["PUT", shadowPath(target), text, shadowOf(target)?.etag], (done) => {
    if (target !== name) {
      drafts.drop(name);
      name = target;
      remember("rules", { name });
      edit({ text: editor.value, base: text });
    }
    show(byId("rule-outcome"), `Shadow version ${done.version} is saved.`);
  });
}

const VERSION_ACTIONS = {
  onShadows: showList,
  edit: (text) => (!draft || draft.text === draft.base || confirm("Replace your unsaved draft?")) && edit({ ...draft, text }),
  promote: (shadow) => confirm(`Put this shadow in force as ${name}? Its alerts will then reach the connectors.`) &&
    putInForce("promote", shadow, listed(name)?.etag),
  rollBack: (old, etag) => confirm(`Put the text of version ${old.version} in force again?`) && putInForce("rollback", old, etag),
  stop: (shadow) => changeVersion(["DELETE", shadowPath(name), undefined, shadow.etag], () => show(byId("rule-outcome"), "The shadow has stopped.")),
};

function onChanged(target, text, done, etag) {
  drafts.drop(name);
  name = text === undefined ? NEW_RULE : target;
  remember("rules", { name });
  if (text === undefined) open(NEW_RULE);
  else edit({ text, base: text, etag });
  awaited = text === undefined ? undefined : { ...done, unlisted: 0 };
  show(byId("rule-outcome"), awaited ? `Version ${done.version} is saved.` : `${target} no longer applies from ${dateTime(done.effective_at)}.`);
}

function showConflict(method, target, theirs) {
  const cause = !theirs ? `Someone has deleted ${target} since you opened it.`
    : target === name ? `Someone has changed ${target} since you opened it. It now reads:`
    : `There already is a rule named ${target}. It reads:`;
  const force = method === "DELETE" ? "Delete it anyway" : theirs ? "Replace it with my text" : "Create it again";
  byId("rule-conflict").replaceChildren(html("div", {},
    html("p", {}, html("b", {}, "Nothing was changed. "), cause),
    Boolean(theirs) && html("pre", {}, theirs.base),
    html("p", { class: "actions" },
      (method === "PUT" || Boolean(theirs)) && button(force, () => change(method, target, theirs?.etag)),
      html("span", { class: "note" }, "Your text is still in the editor."))));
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
    const cost = "events_per_second" in rule ? `, and sites send ${amount(rule.events_per_second)} events a second for it` : "";
    say(`applies from ${rule.live_from > 0 ? dateTime(rule.live_from) : "the start"}${cost}`);
  } else if (++awaited.unlisted < MOST_UNLISTED) {
    return;
  } else {
    say("was dropped, because the rule was changed again meanwhile");
  }
  awaited = undefined;
}
