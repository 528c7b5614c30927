// Signs in at oauth2-mock-server, as an agent, on the command line and in Chromium. sign_in_test.go sets the variables.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { OAuth2Server } from "oauth2-mock-server";
import { browser, pushStream, waitForTexts } from "./web_driver.js";

const { ISSUER_URL, NODE_URL, RINGLOG_PATH, TLS_PROXY_URL } = process.env;
const agentClaims = { aud: "agents", sub: "agent", ringlog_tenant: "acme", ringlog_scopes: "write" };
const leadClaims = {
  email: "lead@example.com",
  ringlog_tenant: "acme",
  ringlog_scopes: ["read", "tokens"],
  ringlog_selector: '{team="red"}',
};
const pageSearch = `?${new URLSearchParams({ query: '{team=~".+"}', since: 900 })}`;

let provider;
/** The lifetime of the tokens that the provider's endpoint issues. */
let lifetimeSeconds = 3600;
after(() => provider.stop());

/** Each start has a new key. */
async function startProvider(algorithm) {
  provider = new OAuth2Server();
  provider.issuer.url = ISSUER_URL;
  await provider.issuer.keys.generate(algorithm);
  provider.service.on("beforeTokenSigning", ({ payload }, { body }) => {
    Object.assign(payload, body.grant_type === "client_credentials" ? agentClaims : leadClaims);
    payload.exp = payload.iat + lifetimeSeconds;
  });
  await provider.start(Number(new URL(ISSUER_URL).port), "127.0.0.1");
}

async function pushLine(team, line) {
  const body = new URLSearchParams({ grant_type: "client_credentials" });
  const { access_token } = await (await fetch(`${ISSUER_URL}/token`, { method: "POST", body })).json();
  await pushStream({ url: NODE_URL, tenant: "acme", token: access_token }, { team }, [[0, line]]);
}

const buildLeadToken = (expiresIn = 3600) =>
  provider.issuer.buildToken({
    expiresIn,
    scopesOrTransform: (_, payload) => Object.assign(payload, leadClaims, { aud: "web" }),
  });

const runRinglog = (token, ...args) =>
  promisify(execFile)(RINGLOG_PATH, args, { env: { RINGLOG_URL: NODE_URL, RINGLOG_TOKEN: token } });

const fetchLabels = (token) =>
  fetch(`${NODE_URL}/loki/api/v1/labels`, { headers: { Authorization: `Bearer ${token}` } });

/** Returns a browser profile. The test fails on a script error, a policy violation or a token in a URL. */
async function openProfile(context) {
  const profile = await browser.newContext({ ignoreHTTPSErrors: true });
  const problems = [];
  profile.on("weberror", (error) => problems.push(error.error().stack));
  profile.on(
    "console",
    (message) => /Content Security Policy|Trusted/.test(message.text()) && problems.push(message.text()),
  );
  profile.on("request", (request) => request.url().includes("eyJ") && problems.push(request.url()));
  context.after(async () => {
    await profile.close();
    assert.deepEqual(problems, []);
  });
  return profile;
}

async function signIn(profile, url) {
  const page = await profile.newPage();
  await page.goto(url);
  await page.getByRole("button", { name: "Sign in" }).click();
  return page;
}

test("a node that started without the provider answers 503 until it is there, and follows a new key", async () => {
  assert.equal((await fetch(`${NODE_URL}/sign-in`)).status, 503);
  await startProvider("ES256");
  const first = await buildLeadToken();
  assert.equal((await fetchLabels(first)).status, 200);
  await provider.stop();
  assert.equal((await fetchLabels(first)).status, 200);
  await startProvider("RS256");
  await pushLine("red", "red line");
  await pushLine("blue", "blue line");
  assert.equal((await fetchLabels(first)).status, 401);
});

test("the command line reads the permitted streams, and creates a token with no more access", async () => {
  const lead = await buildLeadToken();
  const created = await runRinglog(lead, "token", "create", "--scope=read", "--expires=10m");
  for (const token of [lead, created.stdout.trim()]) {
    const { stdout } = await runRinglog(token, "query", '{team=~".+"}');
    assert.deepEqual(stdout.match(/\w+ line/g), ["red line"]);
  }
  await assert.rejects(runRinglog(lead, "token", "create", "--scope=read"), /expires must be set/);
  await assert.rejects(runRinglog(lead, "admin", "ring"), /does not have the scope operator/);
});

test("the expiry of its token ends a tail with the cause", async () => {
  await assert.rejects(runRinglog(await buildLeadToken(3), "tail", '{team=~".+"}'), /oidc:lead@example.com expired/);
});

test("the page signs in with PKCE, keeps its URL, and signs a new tab in until the user signs out", async (context) => {
  const profile = await openProfile(context);
  const requests = [];
  profile.on("request", (request) => request.url().startsWith(ISSUER_URL) && requests.push(request));
  const url = `${TLS_PROXY_URL}/${pageSearch}`;
  const page = await signIn(profile, url);
  await page.getByRole("button", { name: "Sign out" }).waitFor();
  await waitForTexts(page, ".line", ["red line"]);
  assert.equal(page.url(), url);
  assert.match(requests[0].url(), /code_challenge=[\w-]{43}&code_challenge_method=S256/);
  assert.match(requests[1].postData(), /code_verifier=[\w-]{43}/);
  await page.reload();
  await waitForTexts(page, ".line", ["red line"]);
  assert.equal(requests.length, 2);

  const tab = await profile.newPage();
  await tab.goto(url, { waitUntil: "commit" });
  await tab.getByRole("button", { name: "Sign out lead@example.com" }).click();
  await tab.getByRole("alert").getByText("A token is required").first().waitFor();
  await tab.reload();
  await tab.getByRole("button", { name: "Sign in" }).waitFor();
  assert.equal(requests.length, 4);
});

test("the page shows a refusal, and redeems no code that it has not requested", async (context) => {
  const profile = await openProfile(context);
  provider.service.once("beforeAuthorizeRedirect", ({ url }) => url.searchParams.set("error", "<b>access_denied</b>"));
  const page = await signIn(profile, `${NODE_URL}/`);
  await page.getByText("Sign-in failed: <b>access_denied</b>").waitFor();
  provider.service.once("beforeAuthorizeRedirect", ({ url }) => url.searchParams.set("state", "other"));
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.getByText("Sign-in failed: this tab has not started it").waitFor();
  assert.equal(await page.getByRole("button", { name: "Sign out" }).count(), 0);
});

test("a live tail outlasts its token without losing a line, until a renewal is refused", async (context) => {
  lifetimeSeconds = 8;
  const page = await signIn(await openProfile(context), `${NODE_URL}/${pageSearch}`);
  await page.getByText("red line").waitFor();
  await page.getByRole("button", { name: "Live" }).click();
  await page.getByText("Live · 1 line received").waitFor();
  // The server closes the first connection when its token expires.
  await page.waitForEvent("websocket");
  await pushLine("blue", "blue after");
  await pushLine("red", "red after");
  await waitForTexts(page, ".line", ["red after", "red line"]);

  provider.service.on("beforeResponse", (response) => Object.assign(response, { statusCode: 400, body: {} }));
  await page.getByText("Your session has expired").waitFor();
  await page.getByText("The live tail ended").waitFor();
  await page.getByRole("button", { name: "Sign in" }).waitFor();
});
