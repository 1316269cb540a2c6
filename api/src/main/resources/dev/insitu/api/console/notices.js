// Tells the outcome of a change to a user who has left the place where it would show.

import { button, byId, html, span } from "./dom.js";

/** The notice stays on every page until it is dismissed. The subject is a link back to that place. Gives the notice. */
export function announce(subject, outcome, isFailure = false, remedy = false) {
  const notice = html("p", { class: "card actions" }, subject, span(isFailure ? "bad" : "", outcome), remedy, button("Dismiss", () => notice.remove()));
  byId("notices").append(notice);
  byId("notices").scrollTop = byId("notices").scrollHeight;
  return notice;
}
