// The keys with which an analyst works through the queue without leaving the keyboard.

import { html } from "./dom.js";

const KEYS = [
  ["j", "next", (queue) => queue.move(1)],
  ["k", "previous", (queue) => queue.move(-1)],
  ["s", "select", (queue) => queue.toggle(), "cases"],
  ["f", "close as fraud, and next", (queue) => queue.close("fraud"), "cases"],
  ["a", "close as a false alarm, and next", (queue) => queue.close("false_alarm"), "cases"],
];

const isTyping = ({ target }) => target.matches("textarea, select, input:not([type=checkbox])");

/**
 * Gives the legend. A key that is held down moves on, but judges only once.
 * Any other letter is text that has missed its box, so it and all that follows go there.
 */
export function listenToKeys(queue, rights, isInSight) {
  const allowed = KEYS.filter(([, , , right]) => !right || rights.includes(right));
  addEventListener("keydown", (event) => {
    if (!isInSight() || event.ctrlKey || event.metaKey || event.altKey) return;
    if (isTyping(event)) return void (event.key === "Escape" && event.target.blur());
    const [, , act, right] = allowed.find(([key]) => key === event.key) ?? [];
    if (!act) return void (/^[\p{L}\p{N}]$/u.test(event.key) && queue.comment());
    if (right && event.repeat) return;
    event.preventDefault();
    act(queue);
  });
  return allowed.map(([key, words]) => html("span", {}, html("kbd", {}, key), ` ${words}`));
}
