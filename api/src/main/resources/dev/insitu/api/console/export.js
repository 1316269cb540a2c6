// Saves all pages of a search as one file for a spreadsheet.

import { address, exchange, patiently } from "./api.js";
import { html, show, span } from "./dom.js";
import { amount } from "./format.js";

const PAGE = 1000;
// A spreadsheet has room for about so many rows.
const MOST_PAGES = 1000;

export async function exportAll(search, asked, fileName, button, state) {
  // Reading an answer as text drops the mark that tells a spreadsheet of UTF-8.
  const parts = ["\uFEFF"];
  let before;
  button.disabled = true;
  try {
    do {
      const path = address(search, { ...asked, before, limit: PAGE });
      const { text, headers } = await patiently(() => exchange("GET", path, undefined, undefined, { Accept: "text/csv" }));
      parts.push(new Blob([text]));
      before = headers.get("Next");
      show(state, `exporting, page ${amount(parts.length - 1)}`);
    } while (before !== null && parts.length <= MOST_PAGES);
    const href = URL.createObjectURL(new Blob(parts, { type: "text/csv" }));
    html("a", { href, download: fileName }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
    show(state, before !== null && span("bad", `Only the first ${amount(PAGE * MOST_PAGES)} fit in one file.`));
  } catch (problem) {
    show(state, span("bad", `Nothing was exported: ${problem.detail}.`));
  } finally {
    button.disabled = false;
  }
}
