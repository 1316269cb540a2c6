// The lists: their entries, which sites have them, and the forms that change them.

import { address, callOnce, get, getStatus, isPassing, me, patiently, whileSeen } from "./api.js";
import { button, go, html, link, show, span, table } from "./dom.js";
import { amount, dateTime, some } from "./format.js";
import { onSubmit, readForm } from "./forms.js";
import { load, unload } from "./loading.js";
import { announce } from "./notices.js";

const PAGE = 50;
const REFRESH_MS = 1000;
export const UPLOAD_LIMIT_MS = 3_600_000;
const HOUR_MS = 3_600_000;
const LIVES = [["never", ""], ["in an hour", HOUR_MS], ["in a day", 24 * HOUR_MS], ["in 7 days", 168 * HOUR_MS], ["in 30 days", 720 * HOUR_MS]];

const pathOf = (...parts) => ["v1/lists", ...parts.map(encodeURIComponent)].join("/");
const entries = (size) => `${amount(size)} ${size === 1 ? "entry" : "entries"}`;
const field = (title, input) => html("label", {}, title, input);
const keyInput = (name, more) => html("input", { name, class: "key", autocapitalize: "off", spellcheck: "false", ...more });
const submit = (title, kind = false) => html("p", { class: "actions" }, html("button", { class: kind }, title));
const form = (id, ...children) => html("form", { id, class: id === "list-find" ? "fields" : "fields for-rules" }, children);

const createForm = form("list-create", field("New list", keyInput("list", { required: "" })), submit("Create"));
const addForm = form("list-add",
  field("Entry", keyInput("entry", { required: "" })),
  field("Reason", html("input", { name: "reason" })),
  field("Expires", html("select", { name: "life" }, LIVES.map(([title, value]) => html("option", { value }, title)))),
  submit("Add", "primary"));
const fileInput = html("input", { type: "file", required: "" });
const fileForm = form("list-file", field("A file with one entry a line", fileInput), submit("Replace all entries"));
const findForm = form("list-find", field("Find an entry, or how one begins", keyInput("from")), submit("Find"));

const overview = html("div", { id: "list-names", class: "list" });
const title = html("h2", { id: "list-title" });
const outcome = html("div", { id: "list-outcome", role: "status" });
const createOutcome = html("div", { role: "status" });
const rows = html("div", { id: "list-entries" });
const detail = html("section", { class: "card", hidden: "" }, title, addForm, outcome, findForm, rows, fileForm);

/** The address's parameters, and the version of its list that the entries were last read at. */
let shown = new URLSearchParams();
let shownVersion;

export const listsPage = {
  name: "lists",
  title: "Lists",
  start(main) {
    main.append(html("section", { class: "card" }, html("h2", {}, "Lists"), overview, createForm, createOutcome), detail);
    onSubmit(createForm, ({ list }) => change(createForm, createOutcome, async () => {
      await callOnce("PUT", pathOf(list.trim()), undefined, undefined, { "If-None-Match": "*" });
      go("lists", { list: list.trim() });
    }));
    onSubmit(addForm, () => add(shown.get("list")));
    onSubmit(fileForm, replace);
    onSubmit(findForm, ({ from }) => go("lists", { list: shown.get("list"), from: from.trim() }));
    whileSeen(REFRESH_MS, () => (main.hidden ? undefined : refresh()), showSilence);
  },
  open(params) {
    if (params.get("list") !== shown.get("list")) show(outcome);
    shown = params;
    shownVersion = undefined;
    detail.hidden = !params.has("list");
    findForm.elements.from.value = params.get("from") ?? "";
    show(title, span("key", params.get("list") ?? ""));
    if (params.has("list")) showEntries();
    else unload(rows);
    refresh().catch(showSilence);
  },
};

/** A browser takes a part of an address that is one or two dots for a step between folders. */
function entryPath(list, entry) {
  if (/^\.\.?$/.test(entry)) throw { detail: "a browser can't name this entry, so use insitu lists" };
  return pathOf(list, entry);
}

const findEntry = (path) => get(path).catch((problem) => (problem.status === 404 ? null : Promise.reject(problem)));

/** Adds what the form holds now. An entry's reason and expiry are replaced only if the user has `seen` them. */
function add(list, seen) {
  const given = readForm(addForm);
  const entry = given.entry.trim();
  change(addForm, outcome, async () => {
    const path = entryPath(list, entry);
    const old = await patiently(() => findEntry(path));
    if (old && (old.reason || old.expires_at) && (seen?.entry !== entry || seen.version !== old.version)) {
      const terms = [old.reason && `for “${old.reason}”`, old.expires_at && `until ${dateTime(old.expires_at)}`].filter(Boolean);
      throw {
        detail: `${entry} is already on ${list}, ${terms.join(" and ")}`,
        remedy: button("Replace its reason and expiry", () => addForm.reportValidity() && add(list, { entry, version: old.version })),
      };
    }
    const body = JSON.stringify({ reason: given.reason, expires_in: given.life ? Number(given.life) : undefined });
    const { version } = await callOnce("PUT", path, body);
    return `Version ${version} has ${entry}.`;
  });
}

function showSilence(problem) {
  show(overview, html("p", { class: "bad", role: "alert" }, `The lists can't be shown: ${problem.detail}.`));
  show(title, span("key", shown.get("list") ?? ""));
}

async function refresh() {
  const { lists } = await getStatus("v1/lists");
  const current = lists.find(({ name }) => name === shown.get("list"));
  show(overview, lists.length === 0 ? html("p", { class: "note" }, "There is no list yet.") : lists.map((list) =>
    html("a", { class: "row", href: address("#lists", { list: list.name }), "aria-current": list === current && "true" },
      span("key", list.name), span("note", entries(list.size)), span("note whole", reach(list)))));
  if (!current) return;
  show(title, span("key", current.name), span("note",
    current.version > 0 && `version ${current.version} of ${dateTime(current.changed_at)}; `,
    current.rules.length > 0 ? `tested by ${current.rules.join(", ")}` : "no rule tests it"));
  if (shownVersion !== undefined && shownVersion !== current.version) showEntries();
}

export function reach({ version, lacking, holding_lost_changes: lost }) {
  if (lost) return span("bad", `The coordinators have lost changes that ${some(lost)} still use. Put the whole list again.`);
  if (version === 0) return "Never filled";
  return lacking.length > 0 ? span("bad", `Not yet at ${some(lacking)}`) : "At all sites";
}

function showEntries() {
  const [list, from, after] = ["list", "from", "after"].map((name) => shown.get(name));
  shownVersion = undefined;
  load(rows, async (isWanted) => {
    const [page, exact] = await Promise.all([
      get(address(pathOf(list), { after: after ?? from, limit: PAGE })),
      from && !after && findEntry(pathOf(list, from)),
    ]);
    if (isWanted()) shownVersion = page.version;
    const found = [exact, ...page.entries].filter((one) => one && one.entry.startsWith(from ?? ""));
    return [
      found.length > 0 ? table(["Entry", "Since", "Expires", "Reason", ""], found.map((one) => cells(list, one)))
        : html("p", { class: "note" }, from ? `No entry begins with ${from}.` : "There are no entries."),
      html("p", { class: "links" },
        after !== null && link("lists", { list, from }, "First"),
        page.next?.startsWith(from ?? "") === true && link("lists", { list, from, after: page.next }, "Next")),
    ];
  });
}

const cells = (list, { entry, changed_at, expires_at, reason }) => [
  span("key", entry), dateTime(changed_at), expires_at ? dateTime(expires_at) : "", reason ?? "",
  me.rights.includes("rules") && button("Remove", () => confirm(`Remove ${entry} from ${list}?`) && change(null, outcome, async () => {
    const { version } = await callOnce("DELETE", entryPath(list, entry));
    return `Version ${version} no longer has ${entry}.`;
  })),
];

function replace() {
  const [list, file] = [shown.get("list"), fileInput.files[0]];
  if (!confirm(`Replace all entries of ${list} by those of ${file.name}? Their reasons and expiries are dropped.`)) return;
  change(fileForm, outcome, async () => {
    show(outcome, html("p", { class: "note" }, `Loading ${file.name}. The present version of ${list} stays in force meanwhile.`));
    const { changed_at = 0 } = await patiently(() => get(pathOf(list)));
    const headers = { "Content-Type": "text/plain", "Seen-Changed-At": changed_at };
    const { version, size } = await callOnce("PUT", pathOf(list), file, UPLOAD_LIMIT_MS, headers);
    return `Version ${version} of ${list} has ${entries(size)}.`;
  });
}

/** Runs a change and shows what it says. The form keeps its text if the change fails. */
async function change(source, holder, task) {
  const trigger = source?.querySelector("button") ?? {};
  const list = shown.get("list");
  const tell = (words, isFailure, remedy = false) => {
    const line = html("p", { class: isFailure ? "bad" : "note" }, words, remedy && [" ", remedy]);
    if (shown.get("list") === list && holder.parentNode.checkVisibility()) holder.replaceChildren(line);
    else announce(link("lists", { list }, holder === outcome ? `List ${list}` : "Lists"), words, isFailure);
  };
  trigger.disabled = true;
  show(holder);
  try {
    const said = await task().finally(() => shown.get("list") === list && show(holder));
    if (holder === createOutcome || shown.get("list") === list) source?.reset();
    if (said !== undefined) tell(said, false);
  } catch (problem) {
    if (problem instanceof Error) reportError(problem);
    tell(`${isPassing(problem) ? "That was not confirmed" : "That failed"}: ${problem.detail ?? problem.message}.`, true, problem.remedy);
  }
  trigger.disabled = false;
}
