// Tests the views that find the cause of a burst: services, patterns, fields and the search in metadata.

import assert from "node:assert/strict";
import { test } from "node:test";
import { baseRange, enterText, openPage, pushStream, waitForTexts } from "./web_driver.js";

const { TOKEN_NODE_URL, TOKEN, RESTRICTED_TOKEN } = process.env;
const rowSelector = "summary .line";
const traceId = "5b8efff798038103d269b633813fc60c";

const clickButton = (page, name) => page.getByRole("button", { name, exact: true }).click();
const getQuery = (page) => page.getByLabel("LogQL query").inputValue();
const readForm = (route) => new URLSearchParams(route.request().postData());
/** Returns count entries in baseRange, or with period -1 in the preceding minute. */
const repeatEntry = (period, count, ...entry) =>
  Array.from({ length: count }, (_, index) => [period * 60e9 + index * 1e6, ...entry]);

async function pushServices(tenant, counts) {
  for (const [name, [precedingCount, count, line = "line"]] of Object.entries(counts)) {
    const values = [...repeatEntry(-1, precedingCount, line), ...repeatEntry(0, count, line)];
    await pushStream({ tenant }, { service_name: name }, values);
  }
}

test("the start page ranks services by change, lines and errors, with the keyboard", async (context) => {
  const tenant = "ranking";
  const counts = { large: [100, 90], grown: [10, 35], added: [0, 5, "ERROR"], stopped: [20, 0] };
  await pushServices(tenant, counts);
  await pushStream({ tenant }, { service_name: "outside" }, [
    [-60e9 - 1, "before"],
    [60e9, "after"],
  ]);
  const page = await openPage(context, { tenant, ...baseRange });
  await waitForTexts(page, ".service-name", ["grown", "added", "large", "stopped"]);
  await waitForTexts(page, "td:nth-child(3)", ["×3.5 +25", "new +5", "−10% −10", "−100% −20"]);
  await waitForTexts(page, "#chart > .legend li", ["large90", "added5", "grown35"]);
  await page.getByRole("button", { name: "Lines", exact: true }).press("Enter");
  await waitForTexts(page, ".service-name", ["large", "grown", "added", "stopped"]);
  for (const key of ["Tab", "Tab", "Enter", "Tab", "Tab", "Tab", "Enter"]) await page.keyboard.press(key);
  await waitForTexts(page, rowSelector, Array(5).fill("ERROR"));
  assert.match(await getQuery(page), /^\{service_name="added"\} \| detected_level/);
  await page.keyboard.press("Tab");
  await waitForTexts(page, ":focus", ["Patterns"]);
  await clickButton(page, "Services");
  await waitForTexts(page, ".service-name", ["added", "grown", "large", "stopped"]);
});

test("the start page of many services has all lines in its chart, and reads no line", async (context) => {
  const tenant = "many-services";
  await pushServices(
    tenant,
    Object.fromEntries(Array.from({ length: 55 }, (_, index) => [`s${index}`, [0, index + 1]])),
  );
  const responses = [];
  const prepare = (page) =>
    page.on("response", (response) => /query(_range)?$/.test(response.url()) && responses.push(response));
  const page = await openPage(context, { tenant, ...baseRange }, { prepare });
  await waitForTexts(page, "#chart > .legend b", ["1,176", "49", "50", "51", "52", "53", "54", "55"]);
  const getBytes = async (response) => (await response.json()).data.stats.summary.totalBytesProcessed;
  assert.deepEqual(await Promise.all(responses.map(getBytes)), [0, 0, 0]);
  await clickButton(page, "More services");
  await waitForTexts(page, ":focus", ["s4"]);
  assert.equal(await page.locator(".service-name").count(), 55);
});

test("names and values stay text in the views, their queries and their links", async (context) => {
  const tenant = "hostile-names";
  const text = '<img src=x onerror=alert(1)>"} |= `a.*` \\ {{.x}} &query=#';
  await pushStream({ tenant }, { service_name: text }, [[0, text, { constructor: text }]]);
  await pushStream({ tenant }, { service_name: "other" }, [[1, "other", { note: `in ${text}` }]]);
  const page = await openPage(context, { tenant, ...baseRange });
  await waitForTexts(page, "#chart > .legend span", ["other", text]);
  await page.goto(await page.getByRole("link", { name: text }).evaluate((link) => link.href));
  await clickButton(page, "Show");
  await clickButton(page, "Fields");
  await page.locator(".field summary", { hasText: "constructor" }).click();
  await page.locator(".value").click();
  await waitForTexts(page, ".value", [text]);
  await waitForTexts(page, rowSelector, [text]);
  await enterText(page, "LogQL query", "in <img src=x onerror=alert(1)>");
  await waitForTexts(page, rowSelector, ["other"]);
  assert.equal(await page.locator("#logs-view img").count(), 0);
});

test("the start page explains an empty range, a failure and an unknown change", async (context) => {
  const page = await openPage(context, { tenant: "failing-counts", ...baseRange });
  await page.getByText("No logs in this time range").waitFor();
  await pushServices("failing-counts", { a: [1, 2] });
  const fail = (route) => route.fulfill({ status: 503, body: "the bucket is unreachable" });
  const isPreceding = (route) => readForm(route).get("time") <= Date.parse(baseRange.start) * 1e6;
  await page.route("**/query", (route) => (isPreceding(route) ? fail(route) : route.continue()));
  await clickButton(page, "Run");
  await page.getByText(/The change is unknown.*the bucket is unreachable/).waitFor();
  await waitForTexts(page, "td", ["a", "2", "–", "0", "–"]);
  await page.route("**/query", fail);
  await clickButton(page, "Run");
  await page.getByRole("alert").getByText("the bucket is unreachable").waitFor();
  await waitForTexts(page, "td", []);
});

test("the pattern of a short burst is first, although another has more lines", async (context) => {
  const tenant = "short-burst";
  const steady = Array.from({ length: 24_000 }, (_, index) => [index * 5e6 - 60e9, `served request ${index}`]);
  const burst = Array.from({ length: 3800 }, (_, index) => [20e9 + index * 1e5, `cache miss for key=${index}`]);
  await pushStream({ tenant }, { app: "a" }, [...steady, ...burst]);
  const page = await openPage(context, { tenant, ...baseRange });
  await page.getByRole("link", { name: "a", exact: true }).click();
  await waitForTexts(page, "#patterns code", ["cache miss for key=<_>", "served request <_>"]);
  // The estimate may differ from 3,800 by the lines of two of the 32 slices of the sample.
  assert.match(await page.locator("#patterns .change").first().textContent(), /^new \+(2\.[89]|[34])[.\d]*K$/);
  await page.getByText("served request 23999").waitFor();
  await page.getByRole("button", { name: "Show" }).first().click();
  await waitForTexts(page, "#chart > .legend b", ["3,800"]);
  assert.equal(await getQuery(page), '{service_name="a"} |> "cache miss for key=<_>"');
});

test("a field has its top values with their change, and a value selects its lines", async (context) => {
  const tenant = "top-values";
  await pushStream({ tenant }, { app: "a" }, [
    ...repeatEntry(-1, 4, '{"path":"/a"}', { version: "1" }),
    ...repeatEntry(0, 2, '{"path":"/a"}', { version: "1" }),
    ...repeatEntry(0, 3, '{"path":"/b"}', { version: "2" }),
    [9e9, "not JSON"],
  ]);
  const page = await openPage(context, { tenant, query: '{app="a"}', fields: 1, ...baseRange });
  for (const name of ["app", "path", "version"]) await page.locator(".field summary", { hasText: name }).press("Enter");
  const rows = ["a6+50% +2", "/b3new +3", "/a2−50% −2", "23new +3", "12−50% −2"];
  await waitForTexts(page, ".field tbody tr", rows);
  await clickButton(page, "/a");
  await waitForTexts(page, rowSelector, ['{"path":"/a"}', '{"path":"/a"}']);
});

test("a field with the name of a parser has its values", async (context) => {
  await pushStream({ tenant: "parser-name" }, { app: "a" }, [[0, '{"json":"x"}']]);
  const page = await openPage(context, { tenant: "parser-name", query: '{app="a"}', fields: 1 });
  await page.locator(".field summary", { hasText: "json json" }).click();
  await waitForTexts(page, ".field tbody td", ["x", "1", "new +1"]);
});

test("a field with many values is counted only on request", async (context) => {
  const values = Array.from({ length: 300 }, (_, index) => [index, `id=${Math.max(index, 4)}`]);
  await pushStream({ tenant: "many-values" }, { app: "a" }, values);
  const page = await openPage(context, { tenant: "many-values", query: '{app="a"}', fields: 1 });
  await page.locator(".field summary", { hasText: "id logfmt" }).click();
  await clickButton(page, "Count values");
  await waitForTexts(page, ".field tbody tr:first-child td", ["4", "5", "new +5"]);
  assert.equal(await page.locator(".value").count(), 10);
});

async function pushTrace(account) {
  const metadata = { trace_id: traceId, exception_message: "Card was declined\n\tat pay" };
  await pushStream(account, { service_name: "front", team: "red" }, [[0, `GET /pay trace_id=${traceId}`]]);
  await pushStream(account, { service_name: "pay", team: "red" }, [
    [1, "failed", metadata],
    [2, "unrelated", { trace_id: "1".repeat(32) }],
  ]);
  await pushStream(account, { service_name: "vault", team: "blue" }, [[3, "secret", { trace_id: traceId }]]);
}

const traceLines = ["secret", "failed", `GET /pay trace_id=${traceId}`];

test("pasted text is found in lines and metadata, and a line leads to its whole trace", async (context) => {
  const tenant = "traces";
  await pushTrace({ tenant });
  const page = await openPage(context, { tenant, query: traceId.toUpperCase() });
  await waitForTexts(page, rowSelector, traceLines);
  await waitForTexts(page, "summary .service:visible", ["vault", "pay", "front"]);
  await waitForTexts(page, "#chart > .legend b", ["3"]);
  await waitForTexts(page, "mark", [traceId]);
  await page.getByText("failed", { exact: true }).click();
  await clickButton(page, "Context");
  await waitForTexts(page, ".neighbor .line", ["unrelated", "failed"]);
  assert.match(await page.locator(".chip", { hasText: "exception" }).innerText(), /declined\n\tat/);
  await page.locator("#labels").getByRole("button", { name: "vault" }).click();
  await waitForTexts(page, rowSelector, ["secret"]);
  for (const [text, line] of [
    ["card was declined", "failed"],
    ['{service_name="front"}', traceLines[2]],
  ]) {
    await enterText(page, "LogQL query", text);
    await waitForTexts(page, rowSelector, [line]);
    await page.locator("summary time").click();
    await page.getByRole("link", { name: "Show whole trace" }).click();
    await waitForTexts(page, rowSelector, traceLines);
  }
});

test("a search in a large range says which metadata it has omitted", async (context) => {
  const tenant = "large-traces";
  await pushTrace({ tenant });
  const json = { data: { result: [{ metric: {}, value: [0, "1000000000"] }] } };
  const prepare = (page) => page.route("**/query", (route) => route.fulfill({ json }));
  const page = await openPage(context, { tenant, query: traceId }, { prepare });
  await waitForTexts(page, rowSelector, traceLines);
  await page.getByText("the metadata trace_id, span_id, exception_message were").waitFor();
  await enterText(page, "LogQL query", "declined");
  await page.getByText("only the lines were searched").waitFor();
  await clickButton(page, "Search all metadata (slow)");
  await waitForTexts(page, rowSelector, ["failed"]);
  await page.route("**/query", (route) => route.fulfill({ status: 429, body: "too many queries" }));
  await enterText(page, "LogQL query", traceId);
  await page.getByText(/Only the text of lines was searched.*too many queries/).waitFor();
  await waitForTexts(page, rowSelector, traceLines.slice(2));
});

test("a token with a selector sees only its streams in each view", async (context) => {
  await pushTrace({ url: TOKEN_NODE_URL, tenant: "acme", token: TOKEN });
  const page = await openPage(context, {}, { url: TOKEN_NODE_URL });
  await enterText(page, "Token", RESTRICTED_TOKEN);
  await waitForTexts(page, ".service-name", ["pay", "front"]);
  await waitForTexts(page, "#chart > .legend li", ["front1", "pay2"]);
  await enterText(page, "LogQL query", traceId);
  await waitForTexts(page, rowSelector, traceLines.slice(1));
  await clickButton(page, "Patterns");
  await waitForTexts(page, "#patterns code", ["GET /pay trace_id=<_>", "failed"]);
  await clickButton(page, "Fields");
  await page.locator(".field summary", { hasText: "team" }).click();
  await waitForTexts(page, ".value", ["red"]);
});

test("a chart of many series draws those with the highest peaks, and repeats no color but gray", async (context) => {
  const tenant = "many-series";
  const values = Array.from({ length: 150 }, (_, index) => [index, "line", { id: `s${index + 100}` }]);
  await pushStream({ tenant }, { app: "a" }, [...values, ...repeatEntry(0, 9, "spike", { id: "s249" })]);
  const query = 'sum by (id) (count_over_time({app="a"}[5m]))';
  const page = await openPage(context, { tenant, query, ...baseRange });
  await waitForTexts(page, "#chart > .legend li:first-child", ['{id="s249"}10']);
  assert.deepEqual([await page.locator(".curve").count(), await page.locator(".curve.color-7").count()], [100, 93]);
  await enterText(page, "LogQL query", "vector(0) / 0");
  await page.getByText("Some values are not a number").waitFor();
  await enterText(page, "LogQL query", "vector(1.7e308)");
  await page.locator(".plot text", { hasText: "1.8e+308" }).waitFor();
  await page.locator(".plot").hover();
  await enterText(page, "LogQL query", "vector(2)");
  await waitForTexts(page, "#chart > .legend b", ["2"]);
  assert.equal(await page.locator(".tooltip:empty:visible").count(), 0);
});

test("a second click on a level removes its filter, also before other filters", async (context) => {
  const tenant = "level-toggle";
  await pushStream({ tenant }, { app: "a" }, [[0, "ERROR x", { user: "ann" }]]);
  for (const rest of ['| user="ann"', '!= "y"', '|= "x" | logfmt']) {
    const page = await openPage(context, { tenant, query: `{app="a"} | detected_level="error" ${rest}` });
    await page.getByRole("button", { name: "error 1", pressed: true }).click();
    assert.equal(await getQuery(page), `{app="a"} ${rest}`);
  }
});

test("a closed row has only the start of a long line, and an open row all of it", async (context) => {
  const line = `${"word ".repeat(20_000)}end`;
  await pushStream({ tenant: "long-lines" }, { app: "a" }, [[0, line]]);
  const page = await openPage(context, { tenant: "long-lines", query: '{app="a"} |= "end"' });
  await waitForTexts(page, rowSelector, [line.slice(0, 2000)]);
  await page.locator("summary time").click();
  await waitForTexts(page, rowSelector, [line]);
  await waitForTexts(page, "mark", ["end"]);
});
