// Tests the steps of an on-call engineer.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { baseRange, baseTime, enterText, openPage, pushStream, waitForTexts } from "./web_driver.js";

const { HEADER_NODE_URL, TOKEN_NODE_URL, TOKEN } = process.env;
const query = '{app="a"}';
const rowSelector = "summary .line";

const clickButton = (page, name) => page.getByRole("button", { name, exact: true }).click();
const numberLines = (length) => Array.from({ length }, (_, index) => `n=${index}`);

/** Pushes lines, of which each tieCount have one timestamp, and opens their search. */
async function openLines(context, tenant, lines, tieCount = 1) {
  await pushStream(
    { tenant },
    { app: "a" },
    lines.map((line, index) => [Math.floor(index / tieCount), line]),
  );
  const page = await openPage(context, { tenant, query });
  await page.locator(".bar").first().waitFor();
  return page;
}

async function waitUntilInView(page, locator) {
  const isInView = (element) => {
    const { top, bottom, height } = element.getBoundingClientRect();
    return height > 0 && top >= 0 && bottom <= innerHeight;
  };
  await page.waitForFunction(isInView, await locator.elementHandle());
}

async function downloadRows(page, name) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, name)]);
  return (await readFile(await download.path(), "utf8")).trimEnd().split("\n");
}

test("a word, an ID or a level in the legend finds its lines, without color codes", async (context) => {
  const lines = ["ERROR Timeout 4bf9-2f(35", 'ERROR {"id":"x"} #7', "INFO 12345"];
  const page = await openLines(context, "words", [
    lines[0].replace("ERROR", "\x1b[1;31mERROR\x1b[0m"),
    ...lines.slice(1),
  ]);
  await clickButton(page, "error 2");
  await waitForTexts(page, rowSelector, [lines[1], lines[0]]);
  await page.getByRole("button", { name: "error 2", pressed: true }).click();
  await waitForTexts(page, rowSelector, lines.toReversed());
  for (const [text, index] of [
    ["timeout", 0],
    ["12345", 2],
    ['{"id":"x"}', 1],
    ["4bf9-2f(35", 0],
    ["#7", 1],
  ]) {
    await enterText(page, "LogQL query", text);
    await waitForTexts(page, rowSelector, [lines[index]]);
  }
});

test("the JSON and logfmt fields of a line select their lines", async (context) => {
  const lines = ['{"app":"<b>","user":{"id":12345678901234567890}}', 'msg="a b" took=5ms', '{"user":{"id":1}}'];
  const page = await openLines(context, "fields", lines, 3);
  for (const [index, fields] of [
    ["app_extracted=<b>", "user_id=12345678901234567890"],
    ["msg=a b", "took=5ms"],
  ].entries()) {
    await enterText(page, "LogQL query", query);
    await page.getByText(lines[index]).click();
    await waitForTexts(page, ".parsed-field", fields);
    await clickButton(page, fields[1]);
    await waitForTexts(page, rowSelector, [lines[index]]);
  }
});

test("a line has the context of its own stream, and a link", async (context) => {
  const lines = numberLines(300);
  await pushStream({ tenant: "context" }, { app: "a", pod: "other" }, [[12, "another stream"]]);
  const page = await openLines(context, "context", lines, 4);
  await clickButton(page, "Load more");
  await page.getByText("n=50", { exact: true }).click();
  await clickButton(page, "Context");
  await waitForTexts(page, ".neighbor .line", lines.slice(40, 61).reverse());
  await clickButton(page, "More context");
  await waitForTexts(page, ".neighbor .line", lines.slice(10, 91).reverse());
  await waitForTexts(page, ".neighbor[aria-current=true] .line", ["n=50"]);
  await page.getByRole("link", { name: "Link to this line" }).click();
  await waitUntilInView(page, page.locator(".linked[open] summary"));
  await waitForTexts(page, ".linked .line", ["n=50"]);
});

test("a shared link keeps its range, and a download has all pages", async (context) => {
  const lines = numberLines(450);
  const page = await openLines(context, "share", lines, 7);
  assert.deepEqual(await downloadRows(page, "Download text"), lines);
  assert.deepEqual(JSON.parse((await downloadRows(page, "Download JSON"))[7]), {
    timestamp: baseRange.start.replace("Z", "000001Z"),
    labels: { app: "a", service_name: "a" },
    line: "n=7",
    structuredMetadata: { detected_level: "unknown" },
  });
  await clickButton(page, "Copy link");
  const link = await page.getByLabel("Link with a fixed range").inputValue();
  await page.clock.setFixedTime(Date.now() + 86_400_000);
  await page.goto(link);
  await waitForTexts(page, "#chart > .legend b", ["450"]);
});

test("Back restores the position, and selecting text toggles no row", async (context) => {
  const page = await openLines(context, "back", numberLines(450));
  await clickButton(page, "Load more");
  const line = page.locator(rowSelector).getByText("n=100", { exact: true });
  await line.dblclick({ position: { x: 25, y: 8 } });
  assert.equal(await page.evaluate(() => String(getSelection())), "100");
  await page.evaluate(() => getSelection().removeAllRanges());
  const { x, y } = await line.boundingBox();
  await page.mouse.move(x + 1, y + 8);
  await page.mouse.down();
  await page.mouse.move(x + 200, y + 8);
  await page.mouse.up();
  assert.equal(await page.evaluate(() => String(getSelection())), "n=100");
  assert.equal(await page.locator(".entry[open]").count(), 0);

  await line.click();
  await clickButton(page, "n=100");
  await waitForTexts(page, rowSelector, ["n=100"]);
  await page.goBack();
  await page.getByText("Newest 400 lines").waitFor();
  await waitForTexts(page, ".entry[open] .line", ["n=100"]);
  await waitUntilInView(page, line);
});

test("the labels and a failure of Load more are in view on a phone", async (context) => {
  const page = await openLines(context, "phone", numberLines(201));
  await page.setViewportSize({ width: 375, height: 667 });
  await page.locator("#labels").waitFor({ state: "hidden" });
  await waitUntilInView(page, page.getByRole("heading", { name: "Labels" }));
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
  await page.route("**/query_range", (route) => route.fulfill({ status: 503, body: "unavailable" }), { times: 1 });
  await clickButton(page, "Load more");
  await waitUntilInView(page, page.getByRole("alert").getByText("unavailable"));
  await clickButton(page, "Load more");
  await page.getByText("201 lines").waitFor();
});

test("Live pauses while a line is open, and then shows the lines that it has held", async (context) => {
  const page = await openLines(context, "pause", ["first"]);
  await clickButton(page, "Live");
  await page.getByText("Live · 1 line").waitFor();
  await page.getByText("first").click();
  await pushStream({ tenant: "pause" }, { app: "a" }, [
    [1, "second"],
    [2, "third"],
  ]);
  await page.getByText("Paused · 3 lines received").waitFor();
  await waitForTexts(page, rowSelector, ["first"]);
  await clickButton(page, "Resume (2 new lines)");
  await waitForTexts(page, rowSelector, ["third", "second", "first"]);
});

test("a short burst shows in a day's chart, whose legend rounds, dates and isolates", async (context) => {
  await pushStream(
    { tenant: "burst" },
    { app: "a" },
    numberLines(10).map((line, index) => [index * 1e9 + 1, line]),
  );
  const range = { start: new Date(baseTime - 86_340_000).toISOString(), end: baseRange.end };
  const parameters = { tenant: "burst", query: `sum by (app) (rate(${query}[5s])) or vector(1) / 3`, ...range };
  const page = await openPage(context, parameters, { timezoneId: "UTC" });
  const endTime = new Date(baseTime + 10_000).toISOString();
  await waitForTexts(page, "#chart > .legend li", ["{}0.333333", `{app="a"}1ended ${endTime.slice(11, 19)}`]);
  await waitForTexts(page, "#search-notice", [""]);
  const rows = await downloadRows(page, "Download CSV");
  assert.deepEqual([rows.length, rows.at(-1)], [1 + 17_281 + 2, `${endTime},"{app=""a""}",1`]);
  await page.getByRole("button", { name: "ended" }).click();
  await waitForTexts(page, ".curve", [""]);
  await enterText(page, "LogQL query", parameters.query.replace("5s", "1s"));
  await waitUntilInView(page, page.locator(".warning:has(+ #chart .plot)"));
});

test("patterns exclude and select lines", async (context) => {
  const requests = numberLines(20).map((line) => `served the request ${line}`);
  const page = await openLines(context, "patterns", [...requests, "<b>disk</b> is full"]);
  await clickButton(page, "Patterns");
  await page.getByRole("row", { name: "served the request" }).getByRole("button", { name: "Exclude" }).click();
  await waitForTexts(page, "#patterns td:first-child", ["1"]);
  await clickButton(page, "Show");
  await waitForTexts(page, rowSelector, ["<b>disk</b> is full"]);
});

test("a tenant's token shows its name and usage, and no Ring tab", async (context) => {
  const page = await openPage(context, {}, { url: TOKEN_NODE_URL });
  await enterText(page, "Token", TOKEN);
  await page.locator("#ring-tab").waitFor({ state: "hidden" });
  assert.equal(await page.getByLabel("Tenant").inputValue(), "acme");
  await clickButton(page, "Usage");
  await page.getByRole("row", { name: "retention 30d" }).waitFor();
  await page.getByText("4 MiB/s").waitFor();
  await enterText(page, "Token", "another");
  await page.getByRole("alert").getByText("HTTP 401").waitFor();
  await waitForTexts(page, "#usage", [""]);
  assert.equal(await page.getByLabel("Tenant").inputValue(), "");
});

test("a firing alert links to its chart", async (context) => {
  await pushStream({ tenant: "alerts" }, { app: "a" }, [[0, "line"]]);
  const rule = {
    alert: "AnyLine",
    expr: `sum by (app) (count_over_time(${query}[1h]))`,
    annotations: { a: "https://runbooks.example/a", b: "javascript:alert(1)", summary: "<b>text</b>" },
  };
  const headers = { "X-Scope-OrgID": "alerts" };
  const body = JSON.stringify({ name: "group", interval: "1s", rules: [rule] });
  assert.equal(
    (await fetch(`${HEADER_NODE_URL}/loki/api/v1/rules/shop`, { method: "POST", headers, body })).status,
    202,
  );
  const page = await openPage(context, { tenant: "alerts", view: "alerts" });
  // A change of visibility refreshes the view.
  await page.evaluate(() => setInterval(() => document.dispatchEvent(new Event("visibilitychange")), 500));
  const links = page.getByRole("row", { name: /^firing AnyLine .*<b>text<\/b> 1 / }).getByRole("link");
  const link = links.first();
  await link.focus();
  assert.deepEqual(await links.allTextContents(), ["AnyLine", "https://runbooks.example/a"]);
  await page.waitForFunction((shown) => !shown.isConnected, await link.elementHandle());
  await waitForTexts(page, ":focus", ["AnyLine"]);
  await page.goto(`${HEADER_NODE_URL}/${await link.getAttribute("href")}`);
  await waitForTexts(page, "#chart > .legend li", ['{app="a"}1']);
});
