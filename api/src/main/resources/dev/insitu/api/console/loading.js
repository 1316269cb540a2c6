// Fills a part of the page from calls that may be slow, fail, or be overtaken by later ones.

import { patiently, pause } from "./api.js";
import { button, html } from "./dom.js";

const CHECK_EVERY_MS = 3000;

const latest = new WeakMap();

/**
 * Shows what the task gives. Until then the old content can't be used, as it may be of another subject.
 * The task is handed a test of whether it is still the one wanted, and a function to which it may give
 * a test of whether its content is out of date.
 */
export async function load(holder, task) {
  const turn = {};
  latest.set(holder, turn);
  const isWanted = () => latest.get(holder) === turn;
  let isOutdated;
  setBusy(holder, true);
  const content = await patiently(() => isWanted() && task(isWanted, (test) => (isOutdated = test))).catch((problem) => {
    if (problem instanceof Error) reportError(problem);
    return html("p", { class: "actions failed", role: "alert" },
      html("span", { class: "bad" }, `This can't be shown: ${problem.detail ?? problem.message}.`),
      button("Try again", () => load(holder, task)));
  });
  if (!isWanted()) return;
  setBusy(holder, false);
  const field = holder.querySelector("[name]:focus");
  holder.replaceChildren(...html("div", {}, content).childNodes);
  if (field) handOverTyping(field, holder.querySelector(`[name="${field.name}"]`));
  if (isOutdated) noteWhenOutdated(holder, task, isWanted, isOutdated);
}

/**
 * A busy part can't be used. Where letters are also commands, as `data-keeps-fields` says, its fields still take text:
 * one that lost or refused the focus would leave the rest of a sentence to those commands.
 */
export function setBusy(part, isBusy) {
  part.ariaBusy = isBusy || null;
  const keepsFields = Boolean(part.closest("[data-keeps-fields]"));
  part.inert = isBusy && !keepsFields;
  if (keepsFields) for (const control of part.querySelectorAll("a, button")) control.inert = isBusy;
}

function handOverTyping(field, heir) {
  if (!heir) return;
  if (field.matches("input") && field.value !== field.defaultValue) heir.value = field.value;
  heir.focus({ preventScroll: true });
  if (heir.value === field.value) heir.setSelectionRange(field.selectionStart, field.selectionEnd);
}

/** What a person is reading stays put, so it gets a notice and is not replaced. */
async function noteWhenOutdated(holder, task, isWanted, isOutdated) {
  const words = html("b");
  const notice = html("p", { class: "actions outdated", role: "status" }, words, button("Show it as it is now", () => load(holder, task)));
  for (await pause(CHECK_EVERY_MS); isWanted(); await pause(CHECK_EVERY_MS)) {
    if (document.hidden || !holder.checkVisibility()) continue;
    const outdated = await patiently(isOutdated).catch(() => undefined);
    if (!isWanted()) return;
    words.textContent = outdated ? "This has changed since it was shown." : "This may be out of date.";
    if (outdated === false) notice.remove();
    else holder.prepend(notice);
    if (outdated) return;
  }
}

/** Empties the part, and ignores whatever is still on its way there. */
export function unload(holder) {
  latest.delete(holder);
  setBusy(holder, false);
  holder.replaceChildren();
}
