// Signs in at the cluster's OpenID Connect provider, by the authorization code flow with PKCE (RFC 7636).
//
// A session is {provider, token, refreshToken, renewalTime, expiryTime}, with times in the browser's Unix milliseconds.
// It stays in the tab's session storage. The local storage records only that a new tab should sign in by itself.

import { encodeBase64Url } from "./api.js";
import { getElement, reportFailure } from "./dom.js";

const sessionKey = "ringlog.session";
const attemptKey = "ringlog.sign-in-attempt";
const signedInKey = "ringlog.signed-in";
const requestTimeout = 15_000;
/** The timer polls, since a long timeout stops while the computer sleeps. */
const renewalCheckInterval = 1000;
const renewalRetryDelay = 5000;
/** The fraction of a token's lifetime after which it is renewed. */
const renewalFraction = 0.7;
const signInButton = getElement("sign-in");
const signOutButton = getElement("sign-out");
const errorElement = getElement("sign-in-error");
const redirectUrl = location.origin + location.pathname;

let session = JSON.parse(sessionStorage.getItem(sessionKey));

/** Returns the token of the session, or undefined. */
export const getSessionToken = () => session?.token;

const createRandomText = () => encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));

/** The server verifies the token. The page reads its claims only for their display and the lifetime. */
function decodeClaims(token) {
  const payload = atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"));
  return JSON.parse(new TextDecoder().decode(Uint8Array.from(payload, (character) => character.charCodeAt(0))));
}

function setSession(next) {
  session = next;
  sessionStorage.setItem(sessionKey, JSON.stringify(session));
  getElement("token").parentElement.hidden = session !== null;
  signOutButton.hidden = session === null;
  if (session === null) return;
  const claims = decodeClaims(session.token);
  signOutButton.textContent = `Sign out ${claims.email ?? claims.preferred_username ?? claims.sub}`;
  signInButton.hidden = true;
}

/** Returns the decoded response. The error has isRefusal if a repetition would fail too. */
async function fetchJson(url, options = {}) {
  const { host } = new URL(url, location.href);
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(requestTimeout) }).catch((error) => {
    throw new Error(`Sign-in failed, since the request to ${host} failed: ${error.message}`);
  });
  if (response.ok) return response.json();
  const message = `Sign-in failed: ${(await response.text()).trim().slice(0, 300)} (HTTP ${response.status} from ${host})`;
  throw Object.assign(new Error(message), { isRefusal: response.status === 400 || response.status === 401 });
}

/** Returns the session that the token endpoint of provider gives for grant. */
async function requestSession(provider, grant) {
  const startTime = Date.now();
  const body = new URLSearchParams({ ...grant, client_id: provider.client_id });
  const tokens = await fetchJson(provider.token_endpoint, { method: "POST", body });
  if (!tokens.id_token) {
    const message = "Sign-in failed: the provider has sent no ID token. --oidc-request-scopes must include openid.";
    throw Object.assign(new Error(message), { isRefusal: true });
  }
  // The browser's clock may be wrong, so only the difference of the claims is used.
  const { iat, exp } = decodeClaims(tokens.id_token);
  const lifetime = 1000 * (exp - iat);
  return {
    provider,
    token: tokens.id_token,
    refreshToken: tokens.refresh_token ?? grant.refresh_token,
    renewalTime: startTime + renewalFraction * lifetime,
    expiryTime: startTime + lifetime,
  };
}

async function redirectToProvider() {
  // A sign-in that fails must not start again by itself.
  localStorage.removeItem(signedInKey);
  if (!isSecureContext) throw new Error("Sign-in needs HTTPS, or an address on loopback.");
  const provider = await fetchJson("sign-in");
  if (!provider.client_id) return;
  const attempt = { provider, state: createRandomText(), verifier: createRandomText(), search: location.search };
  const challenge = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(attempt.verifier));
  sessionStorage.setItem(attemptKey, JSON.stringify(attempt));
  const url = new URL(provider.authorization_endpoint);
  const parameters = {
    response_type: "code",
    client_id: provider.client_id,
    redirect_uri: redirectUrl,
    scope: provider.scope,
    state: attempt.state,
    code_challenge: encodeBase64Url(new Uint8Array(challenge)),
    code_challenge_method: "S256",
  };
  for (const [name, value] of Object.entries(parameters)) url.searchParams.set(name, value);
  location.replace(url);
}

/** Completes the attempt to which the provider has redirected with parameters, and restores the URL from before it. */
async function redeemCode(parameters) {
  const attempt = JSON.parse(sessionStorage.getItem(attemptKey));
  sessionStorage.removeItem(attemptKey);
  history.replaceState(null, "", redirectUrl + (attempt?.search ?? ""));
  if (attempt?.state !== parameters.get("state")) throw new Error("Sign-in failed: this tab has not started it.");
  if (parameters.has("error")) {
    throw new Error(`Sign-in failed: ${parameters.get("error")} ${parameters.get("error_description") ?? ""}`);
  }
  const grant = { grant_type: "authorization_code", code: parameters.get("code"), code_verifier: attempt.verifier };
  setSession(await requestSession(attempt.provider, { ...grant, redirect_uri: redirectUrl }));
  localStorage.setItem(signedInKey, "true");
}

/** Renews the token if that is due, and ends the session once it has expired. */
async function renewSession() {
  const current = session;
  if (current?.refreshToken && Date.now() >= current.renewalTime) {
    try {
      const grant = { grant_type: "refresh_token", refresh_token: current.refreshToken };
      const renewed = await requestSession(current.provider, grant);
      if (session === current) setSession(renewed);
    } catch (error) {
      current.renewalTime = Date.now() + renewalRetryDelay;
      if (error.isRefusal) current.refreshToken = null;
    }
  }
  if (session === null || Date.now() < session.expiryTime) return;
  setSession(null);
  signInButton.hidden = false;
  errorElement.textContent = "Your session has expired. Sign in again.";
}

/**
 * Resolves when the first request may be sent. Afterwards, it calls useToken whenever the session gets another token,
 * and showSignedOut when the user has ended it.
 */
export async function startSignIn({ hasPastedToken, useToken, showSignedOut }) {
  signInButton.addEventListener("click", () => reportFailure(errorElement, redirectToProvider));
  signOutButton.addEventListener("click", () => {
    localStorage.removeItem(signedInKey);
    setSession(null);
    signInButton.hidden = false;
    showSignedOut();
  });
  setSession(session);
  await reportFailure(errorElement, async () => {
    const parameters = new URLSearchParams(location.search);
    if (parameters.has("state") && (parameters.has("code") || parameters.has("error"))) return redeemCode(parameters);
    await renewSession();
    if (session === null && !hasPastedToken && localStorage.getItem(signedInKey)) await redirectToProvider();
  });
  // A node answers 503 only if it offers sign-in, and a click then shows the cause.
  fetch("sign-in")
    .then(async (response) => response.status === 503 || Boolean((await response.json()).client_id))
    .catch(() => false)
    .then((isOffered) => {
      signInButton.hidden = !isOffered || session !== null;
    });
  const checkSession = async () => {
    const previousToken = session?.token;
    await renewSession();
    if (session !== null && session.token !== previousToken) useToken(session.token);
    if (session !== null) setTimeout(checkSession, renewalCheckInterval);
  };
  checkSession();
}
