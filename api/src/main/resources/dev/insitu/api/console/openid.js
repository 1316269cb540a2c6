// Signs in at the cluster's provider of OpenID Connect, by the authorization code flow with PKCE.

import { get, isPassing, patiently, token } from "./api.js";

const RETRY_MS = 5000;
const LONGEST_PAUSE_MS = 3_600_000;
const back = location.origin + location.pathname;

/**
 * A refresh token may be good only once. So just one page has it, and puts it into the tab's storage only as it goes:
 * a copy of the tab gets none. Neither does the next page while a renewal is under way.
 */
let refresh = takeRefresh();
let mayBeUsedUp = false;
let renewal;

function takeRefresh() {
  const left = sessionStorage.getItem("refresh");
  sessionStorage.removeItem("refresh");
  return left;
}

addEventListener("pagehide", () => {
  if (refresh && !mayBeUsedUp) sessionStorage.setItem("refresh", refresh);
});
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted) return;
  refresh = takeRefresh();
  renewIn(RETRY_MS);
});

const base64url = (bytes) =>
  btoa(String.fromCharCode(...new Uint8Array(bytes))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const draw = () => base64url(crypto.getRandomValues(new Uint8Array(32)));

/** It rejects with a 404 if the cluster has none. */
export const findProvider = () => patiently(() => get("v1/sign-in"));

export async function leaveFor(provider, silently = false) {
  if (!isSecureContext) throw { detail: "This sign-in needs HTTPS." };
  const visit = { state: draw(), verifier: draw(), hash: location.hash, silently };
  sessionStorage.setItem("visit", JSON.stringify(visit));
  const url = new URL(provider.authorization_endpoint);
  for (const [name, value] of Object.entries({
    response_type: "code",
    // A fragment never reaches a server or its logs.
    response_mode: "fragment",
    client_id: provider.client_id,
    scope: provider.scope,
    redirect_uri: back,
    state: visit.state,
    code_challenge: base64url(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(visit.verifier))),
    code_challenge_method: "S256",
    ...(silently && { prompt: "none" }),
  })) url.searchParams.set(name, value);
  location[silently ? "replace" : "assign"](url);
}

/** Gets a token if the provider has just sent the browser back, or if this tab has signed in before. */
export async function resume() {
  const answer = new URLSearchParams(/^#\w+=/.test(location.hash) ? location.hash.slice(1) : "");
  if (!answer.has("state")) return goOn();
  const visit = JSON.parse(sessionStorage.getItem("visit"));
  sessionStorage.removeItem("visit");
  history.replaceState(null, "", location.pathname + (visit?.hash ?? ""));
  if (visit?.state !== answer.get("state")) throw { detail: "That sign-in did not begin in this tab." };
  if (!answer.has("code")) {
    if (visit.silently) return;
    throw refusal(Object.fromEntries(answer));
  }
  sessionStorage.setItem("renew-at", 0);
  await redeem({
    grant_type: "authorization_code",
    code: answer.get("code"),
    code_verifier: visit.verifier,
    redirect_uri: back,
  });
}

/** The tab's storage has "renew-at" while its sign-in can be renewed. */
async function goOn() {
  const dueInMs = sessionStorage.getItem("renew-at") - Date.now();
  if (refresh) return dueInMs > 0 ? renewIn(dueInMs) : renew();
  if (!sessionStorage.getItem("renew-at")) return;
  // This page gets a sign-in of its own, unless that would strand it at a provider that is down.
  const provider = await findProvider().catch(() => undefined);
  const probe = { method: "HEAD", mode: "no-cors", signal: AbortSignal.timeout(RETRY_MS) };
  if (!provider || !(await fetch(provider.token_endpoint, probe).catch(() => false))) return;
  sessionStorage.removeItem("renew-at");
  await leaveFor(provider, true);
  // Nothing is shown that the return from the provider would take away.
  await new Promise(() => {});
}

function stopRenewing() {
  refresh = null;
  sessionStorage.removeItem("renew-at");
}

/** Goes on with a token that did not come from the provider. */
export function useToken(text) {
  stopRenewing();
  token.set(text);
}

const refusal = (answer) => ({ detail: `The provider refused the sign-in: ${answer.error_description ?? answer.error}.` });

/** An opaque token has none. */
function claimsOf(jwt) {
  try {
    return JSON.parse(atob(jwt.split(".")[1].replaceAll("-", "+").replaceAll("_", "/")));
  } catch {
    return {};
  }
}

function renewIn(ms) {
  clearTimeout(renewal);
  renewal = setTimeout(renew, Math.min(ms, LONGEST_PAUSE_MS));
}

async function renew() {
  if (!refresh) return;
  await redeem({ grant_type: "refresh_token", refresh_token: refresh }).catch((problem) => {
    if (!("status" in problem)) return stopRenewing();
    // The next try sends the same token, whether this page makes it or the one after a reload.
    mayBeUsedUp = false;
    renewIn(RETRY_MS);
  });
}

async function redeem(grant) {
  const provider = await findProvider();
  mayBeUsedUp = true;
  const answer = await fetch(provider.token_endpoint, {
    method: "POST",
    body: new URLSearchParams({ ...grant, client_id: provider.client_id }),
    signal: AbortSignal.timeout(2 * RETRY_MS),
  })
    .then((response) => (isPassing(response) || response.status >= 500 ? Promise.reject() : response.json()))
    .catch(() => Promise.reject({ status: 0, detail: `The provider does not answer, or does not allow the origin ${location.origin}.` }));
  // A renewal may lack an ID token. Coordinators take any JWT for this client.
  const isForUs = [claimsOf(answer.access_token).aud].flat().includes(provider.client_id);
  const bearer = answer.id_token ?? (grant.refresh_token && isForUs && answer.access_token);
  if (!bearer) throw refusal({ error: "it gave no ID token", ...answer });
  token.set(bearer);
  refresh = answer.refresh_token ?? grant.refresh_token;
  mayBeUsedUp = false;
  if (!refresh) return stopRenewing();
  const { iat, exp } = claimsOf(bearer);
  const pauseMs = Math.max(RETRY_MS, Math.min(LONGEST_PAUSE_MS, (exp - iat) * 500 || 0));
  sessionStorage.setItem("renew-at", Date.now() + pauseMs);
  renewIn(pauseMs);
}
