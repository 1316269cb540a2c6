// The tables: their rows, which sites have them, and the form that replaces one by a file.

import { address, callOnce, get, getExactly, getStatus, isPassing, patiently, whileSeen } from "./api.js";
import { go, html, link, show, span, table } from "./dom.js";
import { count } from "./format.js";
import { onSubmit } from "./forms.js";
import { UPLOAD_LIMIT_MS, reach } from "./lists.js";
import { load, unload } from "./loading.js";
import { announce } from "./notices.js";

const PAGE = 50;
const REFRESH_MS = 2000;

const pathOf = (...parts) => ["v1/tables", ...parts.map(encodeURIComponent)].join("/");
const form = (kind, label, input, action) =>
  html("form", { class: `fields ${kind}` }, html("label", {}, label, input), html("p", { class: "actions" }, html("button", {}, action)));

const fileInput = html("input", { type: "file", required: "" });
const fileForm = form("for-rules", "A CSV file with a header", fileInput, "Replace all rows");
const findForm = form("", "Find a row by its key", html("input", { name: "from", class: "key", autocapitalize: "off", spellcheck: "false" }), "Find");
const overview = html("div", { id: "table-names", class: "list", "data-empty": "There is no table. Create one with insitu tables." });
const rows = html("div", { id: "table-rows" });
const detail = html("section", { class: "card", hidden: "" }, findForm, rows, fileForm);

let shown = new URLSearchParams();
// By table, the notice of its last upload.
const outcomes = new Map();

export const tablesPage = {
  name: "tables",
  title: "Tables",
  start(main) {
    main.append(html("section", { class: "card" }, html("h2", {}, "Tables"), overview), detail);
    onSubmit(findForm, ({ from }) => go("tables", { table: shown.get("table"), from: from.trim() }));
    onSubmit(fileForm, replace);
    whileSeen(REFRESH_MS, () => (main.hidden ? 250 : refresh()),
      ({ detail: why }) => show(overview, html("p", { class: "bad", role: "alert" }, `The tables can't be shown: ${why}.`)));
  },
  open(params) {
    shown = params;
    detail.hidden = !params.has("table");
    findForm.elements.from.value = params.get("from") ?? "";
    if (params.has("table")) showRows();
    else unload(rows);
  },
};

async function refresh() {
  const { tables } = await getStatus("v1/tables");
  show(overview, tables.map((one) =>
    html("a", { class: "row", href: address("#tables", { table: one.name }), "aria-current": one.name === shown.get("table") && "true" },
      span("key", one.name), span("note", count(one.size, "row")), span("note whole", reach(one)))));
}

function showRows() {
  const [name, from, after] = ["table", "from", "after"].map((param) => shown.get(param));
  load(rows, async (isWanted, outdatedIf) => {
    const page = await getExactly(address(pathOf(name), { after, limit: PAGE }));
    const found = !from ? page.rows
      : await getExactly(pathOf(name, from)).then(({ row }) => [row], (problem) => (problem.status === 404 ? [] : Promise.reject(problem)));
    outdatedIf(async () => (await get(pathOf(name))).version !== Number(page.version));
    const columns = [...new Set(found.flatMap(Object.keys))];
    return [
      html("pre", {}, page.text),
      found.length > 0 ? table(columns, found.map((row) => columns.map((column) => String(row[column] ?? ""))))
        : html("p", { class: "note" }, from ? `No row has the key ${from}.` : "There are no rows."),
      html("p", { class: "links" },
        Boolean(after ?? from) && link("tables", { table: name }, "First"),
        !from && page.next !== undefined && link("tables", { table: name, after: page.next }, "Next")),
    ];
  });
}

async function replace() {
  const [name, file] = [shown.get("table"), fileInput.files[0]];
  if (!confirm(`Replace all rows of ${name} by those of ${file.name}?`)) return;
  const tell = (words, isFailure) => outcomes.set(name, announce(link("tables", { table: name }, `Table ${name}`), words, isFailure));
  outcomes.get(name)?.remove();
  fileForm.inert = fileForm.ariaBusy = true;
  try {
    const { changed_at = 0 } = await patiently(() => get(pathOf(name)));
    const headers = { "Content-Type": "text/csv", "Seen-Changed-At": changed_at };
    const { version, size, notes = [] } = await callOnce("PUT", pathOf(name), file, UPLOAD_LIMIT_MS, headers);
    tell([`Version ${version} has ${count(size, "row")}.`, ...notes].join(" "));
    fileForm.reset();
    if (shown.get("table") === name) showRows();
  } catch (problem) {
    tell(`${isPassing(problem) ? "This was not confirmed" : "Nothing was changed"}: ${problem.detail}.`, true);
  }
  fileForm.inert = false;
  fileForm.ariaBusy = null;
}
