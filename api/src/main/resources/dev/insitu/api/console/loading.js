// Fills a part of the page from calls that may be slow, fail, or be overtaken by later ones.

import { patiently } from "./api.js";
import { button, html } from "./dom.js";

const latest = new WeakMap();

/** Shows what the task gives. The task is handed a test of whether it is still the one wanted. */
export async function load(holder, task) {
  const turn = {};
  latest.set(holder, turn);
  const isWanted = () => latest.get(holder) === turn;
  holder.ariaBusy = "true";
  const content = await patiently(() => isWanted() && task(isWanted)).catch((problem) => {
    if (problem instanceof Error) reportError(problem);
    return html("p", { class: "actions failed", role: "alert" },
      html("span", { class: "bad" }, `This can't be shown: ${problem.detail ?? problem.message}.`),
      button("Try again", () => load(holder, task)));
  });
  if (!isWanted()) return;
  holder.ariaBusy = null;
  holder.replaceChildren(...html("div", {}, content).childNodes);
}

/** Empties the part, and ignores whatever is still on its way there. */
export function unload(holder) {
  latest.delete(holder);
  holder.ariaBusy = null;
  holder.replaceChildren();
}
