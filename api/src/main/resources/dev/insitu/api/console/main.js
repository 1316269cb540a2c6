// Signs in, and shows the page that the address names.

import { showAccount } from "./account.js";
import { get, me, patiently, token } from "./api.js";
import { byId, html, show } from "./dom.js";
import { zone } from "./format.js";
import { findProvider, leaveFor, resume, useToken } from "./openid.js";
import { pages } from "./pages.js";

const viewOf = (page) =>
  byId(`${page.name}-view`) ?? document.body.appendChild(html("main", { id: `${page.name}-view`, hidden: "" }));

let shown;
let isReloading = false;

function route() {
  if (isReloading) return;
  const [, name, query] = location.hash.match(/^#?([^?]*)\??(.*)$/s);
  const page = pages.find((known) => known.name === name) ?? pages[0];
  for (const other of pages) viewOf(other).hidden = other !== page;
  show(document.querySelector("nav"), pages.filter(({ title }) => title).map((other) =>
    html("a", { href: `#${other.name}`, "aria-current": other === page && "page" }, other.title)));
  document.title = page.title ? `${page.title} · Insitu` : "Insitu";
  if (page !== shown) scrollTo(0, 0);
  shown = page;
  // As in the API, a plus that someone types into the address is part of a phone number.
  page.open?.(new URLSearchParams(query.replaceAll("+", "%2B")));
}

function start(schemas) {
  byId("sign-in").hidden = true;
  document.body.classList.toggle("may-rules", me.rights.includes("rules"));
  showAccount();
  for (const label of document.querySelectorAll(".zone")) show(label, `(${zone()})`);
  for (const page of pages) page.start?.(viewOf(page), schemas);
  addEventListener("hashchange", route);
  route();
}

/** The button stays disabled while a try is under way, so the pages are started only once. */
async function signIn() {
  const button = byId("sign-in").querySelector("button");
  button.disabled = true;
  try {
    const schemas = await patiently(() => get("v1/streams"));
    await get("v1/alerts?limit=1");
    Object.assign(me, await get("v1/me"));
    start(schemas);
  } catch (problem) {
    if (problem instanceof Error) reportError(problem);
    button.disabled = false;
    byId("token").value = problem.status === 401 ? "" : token.get();
    const isUnknown = problem.status === 401 && problem.detail.includes("Bearer");
    askToSignIn(isUnknown ? "That is not a token of this cluster." : problem.detail);
  }
}

async function askToSignIn(trouble = "") {
  byId("sign-in").hidden = false;
  show(byId("sign-in-problem"), trouble);
  const provider = await findProvider().catch(() => undefined);
  if (!provider || byId("single-sign-on")) return;
  const button = html("button", { id: "single-sign-on", type: "button" }, `Sign in at ${new URL(provider.issuer).host}`);
  button.addEventListener("click", () => leaveFor(provider).catch((problem) => askToSignIn(problem.detail)));
  byId("sign-in").append(" ", button);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  useToken(byId("token").value.trim());
  signIn();
});

/** A fragment never reaches a server or its logs. It is taken out of the address at once. */
function takeToken() {
  if (!location.hash.startsWith("#token=")) return false;
  useToken(location.hash.slice("#token=".length));
  history.replaceState(null, "", location.pathname);
  return true;
}

// The pages are built for one user's rights, so another token starts them anew.
addEventListener("hashchange", () => {
  isReloading ||= takeToken();
  if (isReloading) location.reload();
});
takeToken();
resume().then(() => (token.get() ? signIn() : askToSignIn()), (problem) => askToSignIn(problem.detail));
