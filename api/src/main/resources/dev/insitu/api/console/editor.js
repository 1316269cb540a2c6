// The page of rules, and their editor. It changes only the version of a rule that its user has seen.

import { address, call, get, isPassing, me, newChange, patiently } from "./api.js";
import { backtest, forgetBacktest, isTried, noteText, startBacktests } from "./backtest.js";
import { button, byId, go, html, link, remember, show } from "./dom.js";
import { drafts } from "./drafts.js";
import { amount, dateTime } from "./format.js";
import { announce } from "./notices.js";
import { precisionOf } from "./precision.js";
import { followCosts, presentCosts } from "./rule-costs.js";
import { onRules, pathOf, ruleRow, sentEvents } from "./rules.js";
import { allShadows, newestOf, shadowOf, showVersions, startVersions } from "./versions.js";

const CHECK_AFTER_MS = 250;
// A list that was asked for before a save does not have the new version yet.
const MOST_UNLISTED = 3;
const NEW_RULE = "";
const UNTRIED = "This text has not been tried on recent events, so it may raise any number of alerts. Put it in force anyway?";

const editor = byId("rule-text");
let rules = [];
let template;
// The name of the rule that is open, and its draft. There is no draft while the rule is being fetched.
let name;
let draft;
let checked;
let timer;
// The rules from whose page a change is on its way.
const changing = new Set();
// By rule, the version that was saved here, until it is live or will never be.
const awaited = new Map();

const shadowPath = (rule) => address(pathOf(rule), { shadow: true });
const isInSight = (rule) => name === rule && editor.checkVisibility();
const isUnsaved = (one) => Boolean(one) && one.text !== one.base;
const listed = (wanted) => rules.find((rule) => rule.name === wanted);

export const rulesPage = {
  name: "rules",
  title: "Rules",
  start(main, { streams, tables = [] }) {
    template = templateFor(streams[0]);
    show(byId("streams"), [...streams, ...tables].map((one) => one.text ?? one).join("\n\n"));
    editor.addEventListener("input", () => edit({ ...draft, text: editor.value }));
    startBacktests(showActions);
    startVersions(main, VERSION_ACTIONS);
    byId("shadow-rule").addEventListener("click", runAsShadow);
    byId("try-rule").addEventListener("click", () => backtest(editor.value, Number(byId("try-span").value)));
    byId("save-rule").addEventListener("click", () => {
      if (isTried(editor.value) || confirm(UNTRIED)) save();
    });
    byId("discard-draft").addEventListener("click", discard);
    byId("delete-rule").addEventListener("click", () => {
      if (confirm(`Delete ${name}? Its alerts stay.`)) remove();
    });
    onRules((latest, current) => {
      rules = latest;
      showList();
      if (current) awaited.forEach(followPreparation);
      if (current && !main.hidden) noteIfOutdated().catch(() => {});
    });
    if (me.rights.includes("administer")) followCosts(main);
  },
  open(params) {
    open(params.get("name") ?? NEW_RULE);
    if (params.has("name")) byId("editor-card").scrollIntoView({ block: "nearest" });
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
  const costs = presentCosts([...rules, ...allShadows()]);
  show(byId("rule-list"), [...rules, ...allShadows().filter((shadow) => !listed(shadow.name))].map((rule) => {
    const row = ruleRow(rule, address("#rules", { name: rule.name }),
      !rule.shadow && precisionOf(rule.name),
      costs.get(rule) ?? sentEvents(rule),
      !rule.shadow && shadowOf(rule.name) && ["has a shadow", costs.get(shadowOf(rule.name))].filter(Boolean).join(", which "),
      drafts.get(rule.name) && "you have an unsaved draft");
    row.firstChild.ariaCurrent = rule.name === name || null;
    return row;
  }));
  const others = drafts.all().filter((one) => !one.isHeld || !(one.name === name || listed(one.name) || shadowOf(one.name)));
  show(byId("draft-list"), others.length > 0 && html("h3", {}, "Other drafts in this browser"), others.map((one) =>
    html("div", { class: "entry", "data-key": one.key }, html("pre", {}, one.text), button("Open this draft", () => {
      one.take();
      go("rules", { name: one.name });
    }))));
}

/** The text that was last put at this path, with its tag. It is undefined if there is no such rule or shadow. */
async function fetchRule(path) {
  try {
    const rule = await patiently(() => get(path));
    return { base: newestOf(rule).text, etag: rule.etag };
  } catch (problem) {
    if (problem.status !== 404) throw problem;
  }
}

/** The list may be older than the editor's own save, so a difference is checked first. */
async function noteIfOutdated() {
  const holder = byId("rule-outdated");
  if (!draft || name === NEW_RULE || listed(name)?.etag === draft.etag) return show(holder);
  if (holder.hasChildNodes()) return;
  const [opened, etag] = [name, draft.etag];
  const theirs = await fetchRule(pathOf(name));
  if (changing.has(name) || name !== opened || draft?.etag !== etag || theirs?.etag === etag) return;
  show(holder, html("p", { class: "actions" }, `${name} has been ${theirs ? "changed" : "deleted"} since this text was opened.`,
    Boolean(theirs) && button("Show it as it is now", () => {
      drafts.setAside(name);
      open(name);
    })));
}

async function open(wanted) {
  if (wanted !== name) forgetBacktest();
  name = wanted;
  show(byId("rule-conflict"));
  show(byId("rule-outdated"));
  const known = drafts.get(name) ?? (name === NEW_RULE && { text: template, base: template });
  edit(known || undefined);
  if (known) return;
  try {
    const [rule, shadow] = await Promise.all([fetchRule(pathOf(wanted)), fetchRule(shadowPath(wanted))]);
    if (name !== wanted || draft) return;
    const base = (rule ?? shadow)?.base;
    if (base) edit({ text: base, base, etag: rule?.etag, shadowTag: shadow?.etag });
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
  // A conflict's button would send the text that met it.
  if (later?.text !== draft?.text) show(byId("rule-conflict"));
  draft = later;
  checked = undefined;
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
  const unsaved = isUnsaved(draft);
  noteText(editor.value);
  byId("try-rule").disabled = !checked;
  byId("shadow-rule").disabled = !checked || changing.has(name);
  byId("try-rule").classList.toggle("primary", !isTried(editor.value));
  byId("save-rule").classList.toggle("primary", isTried(editor.value));
  byId("save-rule").disabled = !checked || changing.has(name);
  show(byId("save-rule"), exists && (checked?.rule ?? name) === name ? `Replace ${name}` : "Create rule");
  byId("delete-rule").hidden = !exists;
  byId("discard-draft").hidden = !unsaved;
  show(byId("draft-state"), unsaved && "draft, kept in this browser");
  showList();
}

/**
 * Makes a change of the rule or shadow at `subject`, if that still has the tag that the user has seen.
 * Without a tag, it succeeds only if there is none. `onDone` takes the answer and gives the outcome's words,
 * and `force` is the title of the button that overrules a conflict. A repeat keeps the `identity` of its first try.
 */
async function change(request, etag, identity) {
  const { method, subject, path = subject, text, target, onDone } = request;
  const opened = name;
  if (changing.has(opened)) return;
  const tell = (rule, words, isFailure) => announce(link("rules", { name: rule }, `Rule ${target}`), words, isFailure);
  let meetsNothing = false;
  changing.add(opened);
  showActions();
  show(byId("rule-conflict"));
  try {
    identity ??= await newChange();
    const done = await call(method, path, text, undefined, { ...identity, ...(etag ? { "If-Match": etag } : { "If-None-Match": "*" }) });
    const wasInSight = isInSight(opened);
    const words = onDone(done);
    awaited.delete(target);
    if (method !== "DELETE" && subject === pathOf(target)) awaited.set(target, { version: done.version, text: draftOf(target)?.text, unlisted: 0 });
    if (!wasInSight) return tell(target, words);
    show(byId("rule-outdated"));
    show(byId("rule-outcome"), words);
  } catch (problem) {
    if (problem instanceof Error) reportError(problem);
    const conflict = problem.status === 412 && (await fetchRule(subject).then((theirs) => ({ theirs }), () => false));
    // A shadow ends by itself once its text is in force.
    meetsNothing = Boolean(conflict && !conflict.theirs && etag) && method === "PUT" && subject === shadowPath(target);
    if (meetsNothing) return;
    if (!isInSight(opened)) tell(opened, `${isPassing(problem) ? "This was not confirmed" : "Nothing was changed"}: ${problem.detail}.`, true);
    else if (conflict) showConflict(request, conflict.theirs, () => change(request, conflict.theirs?.etag));
    else showProblem(problem, () => change(request, etag, isPassing(problem) ? identity : undefined));
  } finally {
    changing.delete(opened);
    showActions();
    const trouble = [byId("rule-problem"), byId("rule-conflict")].filter((holder) => holder.hasChildNodes());
    if (isInSight(opened)) [byId("rule-outcome").parentNode, ...trouble].forEach((part) => part.scrollIntoView({ block: "nearest" }));
    if (meetsNothing) change(request);
  }
}

/** The draft of a rule, which the user may have left since a change of it began. */
const draftOf = (rule) => (rule === name ? draft : drafts.get(rule));
const setDraft = (rule, later) => (rule === name ? edit(later) : drafts.keep(rule, later));

/** Notes that a text was saved as the target. The editor follows it there, unless the user has typed on or left. */
function onSaved(opened, target, text, tags) {
  if (target === opened) return setDraft(opened, { text, base: text, ...draftOf(opened), ...tags });
  if (draftOf(opened)?.text !== text) return;
  drafts.drop(opened);
  if (name !== opened) return;
  drafts.setAside(target);
  if (isInSight(opened)) remember("rules", { name: target });
  name = target;
  edit({ text, base: text, ...tags });
}

function save() {
  // The editor shows a text's CRLF as LF, so an untouched draft would differ from what was saved.
  const [opened, target, text] = [name, checked.rule, draft.text];
  change({ method: "PUT", subject: pathOf(target), target, text, force: "Replace it with my text", onDone({ version, etag }) {
    onSaved(opened, target, text, { base: text, etag });
    return `Version ${version} is saved.`;
  } }, target === name && draft.etag);
}

function remove() {
  const target = name;
  change({ method: "DELETE", subject: pathOf(target), target, force: "Delete it anyway", onDone(done) {
    const own = draftOf(target);
    drafts.drop(target);
    if (isUnsaved(own)) drafts.add(target, { text: own.text, base: "" });
    if (isInSight(target)) remember("rules", {});
    if (name === target) open(NEW_RULE);
    return `${target} no longer applies from ${dateTime(done.effective_at)}.`;
  } }, draft.etag);
}

/** Puts a text in force that the cluster has already. */
function putInForce(how, { version, text }) {
  const target = name;
  const path = address(`${pathOf(target)}/${how}`, { version });
  change({ method: "POST", subject: pathOf(target), path, target, force: "Replace it anyway", onDone(done) {
    const own = draftOf(target);
    setDraft(target, { ...own, text: isUnsaved(own) ? own.text : text, base: text, etag: done.etag });
    return `Version ${done.version} is saved.`;
  } }, draft?.etag);
}

function runAsShadow() {
  const [opened, target, text] = [name, checked.rule, draft.text];
  change({ method: "PUT", subject: shadowPath(target), target, text, force: "Replace it with my text", onDone({ version, etag }) {
    onSaved(opened, target, text, { shadowTag: etag });
    return `Shadow version ${version} is saved.`;
  } }, target === name && draft.shadowTag);
}

/** No history shows a shadow's text, so it stays as a draft. */
function stop(shadow) {
  const { text } = newestOf(shadow);
  const target = name;
  change({ method: "DELETE", subject: shadowPath(target), target, force: "Stop it anyway", onDone() {
    const own = draftOf(target);
    const rest = { base: own?.etag ? own.base : "", etag: own?.etag };
    const ownText = own?.etag || isUnsaved(own) ? own.text : text;
    if (ownText !== text) drafts.add(target, { ...rest, text });
    setDraft(target, { ...rest, text: ownText });
    return "The shadow has stopped. Its text is kept as a draft.";
  } }, shadow.etag);
}

/** The shadow's card follows the cluster, so it may show someone else's text, or not yet the user's own. */
async function promote(listedShadow) {
  const shadow = listedShadow.etag === draft?.shadowTag ? listedShadow : await get(shadowPath(listedShadow.name)).catch(() => listedShadow);
  if (name !== shadow.name) return;
  const newest = newestOf(shadow);
  const refusal = shadow.refused ? `Version ${shadow.refused.version} of the shadow was refused. ` : "";
  const proceed = () => putInForce("promote", newest);
  if (shadow.etag !== draft?.shadowTag) {
    showConflict({ subject: shadowPath(name), target: name, force: "Promote this text" }, { base: newest.text }, proceed);
  } else if (confirm(`${refusal}Put version ${newest.version} of the shadow in force as ${name}? Its alerts will then reach the connectors.`)) {
    proceed();
  }
}

const VERSION_ACTIONS = {
  onShadows: showList,
  edit: (text) => (!isUnsaved(draft) || confirm("Replace your unsaved draft?")) && edit({ ...draft, text }),
  promote,
  rollBack: (old) => confirm(`Put the text of version ${old.version} in force again?`) && putInForce("rollback", old),
  stop,
};

function showConflict({ method, subject, target, force }, theirs, overrule) {
  const isShadow = subject === shadowPath(target);
  const what = isShadow ? `the shadow of ${target}` : target;
  const cause = !theirs ? `Someone has deleted ${what} since you opened it.`
    : target === name ? `Someone has changed ${what} since you opened it. It now reads:`
    : `There already is a ${isShadow ? "shadow" : "rule"} named ${target}. It reads:`;
  byId("rule-conflict").replaceChildren(html("div", {},
    html("p", {}, html("b", {}, "Nothing was changed. "), cause),
    Boolean(theirs) && html("pre", {}, theirs.base),
    html("p", { class: "actions" },
      (method !== "DELETE" || Boolean(theirs)) && button(theirs ? force : "Create it again", overrule),
      html("span", { class: "note" }, "Your text is still in the editor."))));
  byId("rule-conflict").scrollIntoView({ block: "nearest" });
}

/** A user who has left the rule, or typed on, is told only of a failure. */
function followPreparation(wait, target) {
  const [rule, { version }] = [listed(target), wait];
  const isWatched = isInSight(target) && draft?.text === wait.text;
  const say = (outcome, isFailure = false) => {
    if (isWatched) show(byId("rule-outcome"), `Version ${version} ${outcome}.`);
    if (isWatched && isFailure) byId("rule-outcome").scrollIntoView({ block: "nearest" });
    else if (isFailure) announce(link("rules", { name: target }, `Rule ${target}`), `Version ${version} ${outcome}.`, true);
  };
  if (rule?.preparing?.version === version) {
    wait.unlisted = 0;
    return say(`is preparing: ${rule.preparing.percent}%`);
  }
  if (rule?.refused?.version === version) {
    say(`was refused: ${rule.reason}`, true);
  } else if (rule?.version === version && rule.live_from !== null) {
    const cost = "events_per_second" in rule ? `, and sites send ${amount(rule.events_per_second)} events a second for it` : "";
    say(`applies from ${rule.live_from > 0 ? dateTime(rule.live_from) : "the start"}${cost}`);
  } else if (++wait.unlisted < MOST_UNLISTED) {
    return;
  } else {
    say("was dropped, because the rule was changed again meanwhile", true);
  }
  awaited.delete(target);
}
