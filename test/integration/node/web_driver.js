// Drives the built-in web page in headless Chromium. web_test.go starts the clusters and sets the variables.

import assert from "node:assert/strict";
import { after } from "node:test";
import { chromium } from "playwright-core";

const { CHROMIUM_PATH, HEADER_NODE_URL } = process.env;
const timeout = 30_000;
/** A whole minute, at least five minutes ago. */
export const baseTime = Math.floor(Date.now() / 60_000) * 60_000 - 300_000;
export const baseRange = { start: new Date(baseTime).toISOString(), end: new Date(baseTime + 60_000).toISOString() };

export const browser = await chromium.launch({ executablePath: CHROMIUM_PATH });
after(() => browser.close());

/** Each of values is [offset from baseTime in nanoseconds, line], with optional structured metadata. */
export async function pushStream({ url = HEADER_NODE_URL, tenant, token = "" }, stream, values) {
  const encodeValue = ([offset, ...rest]) => [String(BigInt(baseTime) * 1_000_000n + BigInt(offset)), ...rest];
  const response = await fetch(`${url}/loki/api/v1/push`, {
    method: "POST",
    headers: { "Content-Type": "application/json", "X-Scope-OrgID": tenant, Authorization: `Bearer ${token}` },
    body: JSON.stringify({ streams: [{ stream, values: values.map(encodeValue) }] }),
  });
  assert.equal(response.status, 204, await response.text());
}

/**
 * Opens the page, after calling prepare with it. A string of parameters is used without escaping. The test fails on a
 * script error, a dialog, a policy violation or a request to another origin.
 */
export async function openPage(
  context,
  parameters,
  { url = HEADER_NODE_URL, timezoneId = "Asia/Kolkata", prepare } = {},
) {
  const page = await browser.newPage({ timezoneId, ignoreHTTPSErrors: true });
  page.setDefaultTimeout(timeout);
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.stack));
  page.on("dialog", (dialog) => problems.push(`dialog: ${dialog.message()}`));
  page.on(
    "console",
    (message) => /Content Security Policy|Trusted/.test(message.text()) && problems.push(message.text()),
  );
  page.on("request", (request) => request.url().startsWith(`${url}/`) || problems.push(`request: ${request.url()}`));
  context.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  await prepare?.(page);
  await page.goto(`${url}/?${typeof parameters === "string" ? parameters : new URLSearchParams(parameters)}`);
  return page;
}

/** Waits until the elements of selector have exactly the expected texts. */
export async function waitForTexts(page, selector, expected) {
  const deadline = Date.now() + timeout;
  for (;;) {
    const actual = await page.locator(selector).allTextContents();
    if (Date.now() > deadline) return assert.deepEqual(actual, expected);
    if (JSON.stringify(actual) === JSON.stringify(expected)) return;
    await page.waitForTimeout(20);
  }
}

export async function enterText(page, label, text) {
  await page.getByLabel(label, { exact: true }).fill(text);
  await page.keyboard.press("Enter");
}
