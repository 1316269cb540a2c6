// Who has signed in, and where else they can.

import { get, me, patiently, token } from "./api.js";
import { button, byId, html, show, span } from "./dom.js";
import { useToken } from "./openid.js";

let others = [];

export function signOut() {
  useToken("");
  location.reload();
}

// The browser may keep a page alive for its Back button.
addEventListener("pageshow", ({ persisted }) => persisted && !token.get() && location.reload());

/** Each coordinator has its own storage, so signing out at the next could not end the sign-in at this one. */
const leave = (event) => void (event.ctrlKey || event.metaKey || event.shiftKey || useToken(""));

export function showAccount() {
  const role = ["administer", "rules", "cases"].find((right) => me.rights.includes(right)) ?? "read only";
  show(byId("account"), html("bdi", {}, me.user), " ", span("pill", role), " ",
    button("Sign out", signOut));
  // They are needed when this one no longer answers.
  patiently(() => get("v1/coordinators")).then(({ coordinators }) => (others = coordinators.filter((one) => !one.serving)), () => {});
}

/** Links to this page at the other coordinators. */
export const elsewhere = () => others.length > 0 && [". Go on at ", others.map(({ name, address }, i) =>
  [i > 0 && ", ", html("a", { href: `${location.protocol}//${address}/${location.hash}`, onclick: leave }, name)])];
