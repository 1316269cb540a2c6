// Signs in at the cluster's provider of OpenID Connect, by the authorization code flow with PKCE.

import { get, isPassing, patiently, token } from "./api.js";

const RETRY_MS = 5000;
const back = location.origin + location.pathname;

const base64url = (bytes) =>
  btoa(String.fromCharCode(...new Uint8Array(bytes))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const draw = () => base64url(crypto.getRandomValues(new Uint8Array(32)));

/** It rejects with a 404 if the cluster has none. */
export const findProvider = () => patiently(() => get("v1/sign-in"));

export async function leaveFor(provider) {
  if (!isSecureContext) throw { detail: "This sign-in needs HTTPS." };
  const visit = { state: draw(), verifier: draw(), hash: location.hash };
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
  })) url.searchParams.set(name, value);
  location.assign(url);
}

/** Gets a token if the provider has just sent the browser back, or if this tab has signed in before. */
export async function resume() {
  const answer = new URLSearchParams(/^#\w+=/.test(location.hash) ? location.hash.slice(1) : "");
  if (!answer.has("state")) return renew();
  const visit = JSON.parse(sessionStorage.getItem("visit"));
  sessionStorage.removeItem("visit");
  history.replaceState(null, "", location.pathname + (visit?.hash ?? ""));
  if (visit?.state !== answer.get("state")) throw { detail: "That sign-in did not begin in this tab." };
  if (!answer.has("code")) throw refusal(Object.fromEntries(answer));
  await redeem({
    grant_type: "authorization_code",
    code: answer.get("code"),
    code_verifier: visit.verifier,
    redirect_uri: back,
  });
}

/** Goes on with a token that did not come from the provider. */
export function useToken(text) {
  sessionStorage.removeItem("refresh");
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

async function renew() {
  const refresh = sessionStorage.getItem("refresh");
  if (!refresh) return;
  await redeem({ grant_type: "refresh_token", refresh_token: refresh }).catch((problem) => {
    if ("status" in problem) setTimeout(renew, RETRY_MS);
    else sessionStorage.removeItem("refresh");
  });
}

async function redeem(grant) {
  const provider = await findProvider();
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
  if (answer.refresh_token) sessionStorage.setItem("refresh", answer.refresh_token);
  const { iat, exp } = claimsOf(bearer);
  setTimeout(renew, Math.max(RETRY_MS, Math.min(3600, (exp - iat) / 2 || 0) * 1000));
}
