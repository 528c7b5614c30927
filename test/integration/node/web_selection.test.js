// Tests that a filter, link, context view, chart or download has exactly the lines and values that it names.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { baseRange, baseTime, enterText, openPage, pushStream, waitForTexts } from "./web_driver.js";

const { TLS_PROXY_URL, TOKEN_NODE_URL, TOKEN } = process.env;
const query = '{app="a"}';
const rowSelector = "summary .line";

const clickButton = (page, name) => page.getByRole("button", { name, exact: true }).click();
const enterQuery = (page, text) => enterText(page, "LogQL query", text);
const createLines = (length, format) => Array.from({ length }, (_, index) => format(index));
const pushLines = (tenant, lines, labels = {}) =>
  pushStream(
    { tenant },
    { app: "a", ...labels },
    lines.map((line, index) => [index, line]),
  );
const pushTies = (account, lines, labels = {}) =>
  pushStream(
    account,
    { app: "a", ...labels },
    lines.map((line) => [0, line]),
  );

async function downloadText(page) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, "Download text")]);
  return {
    name: download.suggestedFilename(),
    rows: (await readFile(await download.path(), "utf8")).trimEnd().split("\n"),
  };
}

test("Exclude and Show affect only the lines of their row", async (context) => {
  const tenant = "exact-patterns";
  const failure = "processing order 7 failed: ERROR card declined";
  await pushLines(tenant, [...createLines(20, (index) => `processing order ${index}`), failure, "4bf92f35"]);
  const page = await openPage(context, { tenant, query, patterns: 1 });
  const findRow = (pattern) =>
    page.getByRole("row").filter({ has: page.getByRole("cell", { name: pattern, exact: true }) });
  await findRow("processing order <_>").getByRole("button", { name: "Exclude" }).click();
  await waitForTexts(page, "#chart > .legend li", ["error1", "unknown1"]);
  await findRow("<_>").getByRole("button", { name: "Show" }).click();
  await waitForTexts(page, rowSelector, ["4bf92f35"]);
});

test("the drop rule of a pattern is valid, and drops only the lines of its row", async (context) => {
  const tenant = "drop-rule";
  await pushLines(tenant, [...createLines(20, (index) => `can't read "a\\b" ${index}`), "other"]);
  const page = await openPage(context, { tenant, query, patterns: 1 });
  await page.getByRole("row", { name: "read" }).getByRole("button", { name: "Drop rule" }).click();
  const rules = `[${await page.getByLabel("Ingestion rule").inputValue()}]`;
  const url = new URL(`loki/api/v1/ingestion_rules/preview?${new URLSearchParams({ rules })}`, page.url());
  const { data } = await (await fetch(url, { headers: { "X-Scope-OrgID": tenant } })).json();
  assert.deepEqual([data[0].selected.lines, data[0].affected_lines], [20, 20]);
});

test("a pattern shares its row with the patterns whose lines it matches", async (context) => {
  const tenant = "overlapping-patterns";
  const payments = createLines(20, (index) => `payment status=${200 + index}`);
  await pushLines(tenant, [...payments, "payment status=ERROR", "other"]);
  const page = await openPage(context, { tenant, query, patterns: 1 });
  await waitForTexts(page, "#patterns td:first-child", ["21", "1"]);
  const row = page.getByRole("row", { name: "payment" });
  assert.deepEqual(await row.locator("code").allTextContents(), ["payment status=<_>", "payment status=ERROR"]);
  assert.deepEqual(await row.locator(".level").allTextContents(), ["unknown", "error"]);
  await row.getByRole("button", { name: "Exclude" }).click();
  await waitForTexts(page, "#patterns code", ["other"]);
});

test("patterns without a regexp, from the previous release, give an error instead of a table", async (context) => {
  await pushLines("earlier-patterns", ["order 1"]);
  const data = [{ pattern: "order <_>", level: "unknown", samples: [[1, 1]] }];
  const prepare = (page) => page.route("**/patterns", (route) => route.fulfill({ json: { status: "success", data } }));
  const page = await openPage(context, { tenant: "earlier-patterns", query, patterns: 1 }, { prepare });
  await page.locator("#patterns").getByText("previous release").waitFor();
});

test("patterns that overlap in part share a row, so Exclude hides no line of another row", async (context) => {
  const tenant = "partial-overlap";
  const probes = createLines(20, (index) => `${index % 2 ? "GET" : "HEAD"} /health status=200`);
  await pushLines(tenant, [...probes, "GET /health status=ERROR", "GET /pay status=ERROR", "PUT /pay status=ERROR x"]);
  const page = await openPage(context, { tenant, query, patterns: 1 });
  await waitForTexts(page, "#patterns td:first-child", ["22", "1"]);
  const row = page.getByRole("row", { name: "/health" });
  assert.deepEqual(await row.locator("code").allTextContents(), ["<_> /health status=<_>", "GET <_> status=ERROR"]);
  await row.getByRole("button", { name: "Exclude" }).click();
  await waitForTexts(page, "#patterns code", ["PUT /pay status=ERROR x"]);
});

test("the flood of one JSON message is the top row, and Exclude hides no other message", async (context) => {
  const tenant = "json-flood";
  const formatLine = (msg, index) =>
    JSON.stringify({ ts: index, level: "info", service: "shop", user: ["ann", "bob"][index % 2], region: "eu", msg });
  const others = ["order was placed", "cache miss ignored", "user logged in"];
  await pushLines(tenant, [...others, ...createLines(50, () => "cache miss occurred")].map(formatLine));
  const page = await openPage(context, { tenant, query, patterns: 1 });
  await waitForTexts(page, "#patterns td:first-child", ["50", "1", "1", "1"]);
  await page.getByRole("row", { name: "cache miss occurred" }).getByRole("button", { name: "Exclude" }).click();
  await waitForTexts(page, "#chart > .legend li", ["info3"]);
});

test("a query with a mistake shows its parse error, and stays in the box", async (context) => {
  await pushLines("typos", ["line"]);
  const page = await openPage(context, { tenant: "typos" });
  const typos = [
    'sum(rate({service.name="checkout"}[5m]))',
    '{k8s.pod.name="a"}',
    '{"app"="a"}',
    "{my-app='a'}",
    '{app:"a"} |= "x"',
    '{app:"a"}',
    'app="a"',
    'rate(app="a"[5m])',
  ];
  for (const typo of typos) {
    await enterQuery(page, "line");
    await waitForTexts(page, rowSelector, ["line"]);
    await enterQuery(page, typo);
    await page.getByText(/parse error at line 1, col \d+/).waitFor();
    assert.equal(await page.getByText(/No results|"error":/).count(), 0, typo);
  }
  await enterQuery(page, "absent");
  await page.getByText("No results").waitFor();
  await page.goBack();
  await page.getByText("parse error").waitFor();
  assert.equal(await page.getByLabel("LogQL query", { exact: true }).inputValue(), typos.at(-1));
});

test("the download and the link of a recent range have the lines of its list", async (context) => {
  const tenant = "late-lines";
  const time = Date.now() - 1000;
  const pushAt = (offset, line) => pushStream({ tenant }, { app: "a" }, [[(time + offset - baseTime) * 1e6, line]]);
  await pushAt(-20, "listed");
  const prepare = (page) => page.clock.setFixedTime(time);
  const page = await openPage(context, { tenant, query, since: 300 }, { prepare });
  await waitForTexts(page, rowSelector, ["listed"]);
  await pushAt(-10, "on its way during the search");
  await pushAt(1, "after the search");
  assert.deepEqual((await downloadText(page)).rows, ["listed"]);
  await clickButton(page, "Copy link");
  await page.goto(await page.getByLabel("Link with a fixed range").inputValue());
  await waitForTexts(page, rowSelector, ["listed"]);
});

test("Exclude filters lines after drop and keep", async (context) => {
  const tenant = "dropped-labels";
  await pushLines(tenant, ["order 1", "order 2", "other"], { pod: "a" });
  for (const stages of ["drop pod", "keep app", "json | DROP __error__ | drop pod, __error_details__"]) {
    const page = await openPage(context, { tenant, query: `${query} | ${stages}`, patterns: 1 });
    await page.getByRole("row", { name: "order" }).getByRole("button", { name: "Exclude" }).click();
    await waitForTexts(page, "#patterns code", ["other"]);
  }
});

test("a text search finds an ID with a color code, in a service whose name has a line break", async (context) => {
  await pushLines("split-id", ["\x1b[31mreq\x1b[0m-\x1b[1m77\x1b[0m done"], { service_name: "a\n" });
  const page = await openPage(context, { tenant: "split-id" });
  await enterQuery(page, "req-77");
  await waitForTexts(page, rowSelector, ["req-77 done"]);
});

test("the page searches and tails through a TLS proxy with a path prefix", async (context) => {
  await pushLines("proxied", ["stored"]);
  const page = await openPage(context, { tenant: "proxied", query }, { url: TLS_PROXY_URL });
  await waitForTexts(page, rowSelector, ["stored"]);
  await page.locator("#live").click();
  await page.locator("#live.connected").waitFor();
  await pushStream({ tenant: "proxied" }, { app: "a" }, [[(Date.now() - baseTime) * 1e6, "tailed"]]);
  await page.getByText("tailed", { exact: true }).waitFor();
});

test("a link opens its line after the token is entered", async (context) => {
  const account = { url: TOKEN_NODE_URL, tenant: "acme", token: TOKEN };
  await pushTies(account, ["first", "linked", "last"], { app: "link" });
  const page = await openPage(context, { query: '{app="link"}' }, account);
  await enterText(page, "Token", TOKEN);
  await page.getByText("linked", { exact: true }).click();
  const href = await page.getByRole("link", { name: "Link to this line" }).getAttribute("href");
  const linkedPage = await openPage(context, href.slice(1), account);
  await linkedPage.getByRole("alert").getByText("A token is required").first().waitFor();
  await enterText(linkedPage, "Token", TOKEN);
  await waitForTexts(linkedPage, ".linked[open] summary .line", ["linked"]);
});

test("Context and the link tell equal lines of one timestamp apart", async (context) => {
  const tenant = "equal-lines";
  const getValues = (task) => [
    [0, `start ${task}`],
    [0, "failed", { trace_id: `t${task % 2}` }],
    [0, `end ${task}`],
  ];
  await pushStream({ tenant }, { app: "a" }, [0, 1, 2].flatMap(getValues));
  for (const filter of ['| trace_id="t0"', '|= "failed"']) {
    const page = await openPage(context, { tenant, query: `${query} ${filter}` });
    await page.locator(rowSelector).last().click();
    await clickButton(page, "Context");
    await waitForTexts(page, ".neighbor[aria-current=true] + .neighbor .line", ["start 0"]);
    await page.getByRole("link", { name: "Link to this line" }).click();
    await page.locator(".linked[open]:last-child").waitFor();
  }
});

test("pasted text finds its line in any case, with braces and across color codes", async (context) => {
  const texts = [
    "HTTP 500",
    "Can't connect",
    "Read Time-out",
    "{550E8400-E29B}",
    "{'user': 'bob'}",
    "handler({id: 5})",
    "std::vector(3)",
    "Vector(1, 2)",
  ];
  const colored = "\x1b[31mERRO\x1b[0m payment \x1b[31muser\x1b[0m=eve \x1b[31mtrace_id\x1b[0m=abc123";
  await pushLines("pasted", [...texts, "{id=5, name=x}", colored]);
  const page = await openPage(context, { tenant: "pasted" });
  for (const text of texts) {
    await enterQuery(page, text.toLowerCase());
    await waitForTexts(page, rowSelector, [text]);
  }
  await enterQuery(page, "{id=5, name=x}");
  await clickButton(page, "Search for this text");
  await waitForTexts(page, rowSelector, ["{id=5, name=x}"]);
  for (const text of ["trace_id=abc123", "payment"]) {
    await enterQuery(page, text);
    await page.getByText("ERRO payment user=eve trace_id=abc123").click();
    await waitForTexts(page, ".parsed-field", ["trace_id=abc123", "user=eve"]);
  }
});

test("Context shows the stored stream, or says why it cannot", async (context) => {
  const tenant = "changed-lines";
  await pushTies(
    { tenant },
    createLines(50, (index) => `\x1b[31mstep\x1b[0m ${index}`),
  );
  await pushTies({ tenant }, ["foreign"], { pod: "x" });
  const page = await openPage(context, { tenant });
  const openContext = async (stages) => {
    await enterQuery(page, `${query} |= " 20" ${stages}`);
    await page.locator(rowSelector).click();
    await clickButton(page, "Context");
  };
  for (const stages of ["| decolorize", "| json | drop __error__, __error_details__"]) {
    await openContext(stages);
    await waitForTexts(
      page,
      ".neighbor .line",
      createLines(21, (index) => `step ${30 - index}`),
    );
  }
  for (const stages of ["| drop pod", "| keep app", '| line_format "x"']) {
    await openContext(stages);
    await page.getByText("Context needs the stored line").waitFor();
  }
});

test("Context fits the limit of a query's length, and names its range", async (context) => {
  await pushLines("short-queries", ["only"]);
  const page = await openPage(context, { tenant: "short-queries", query });
  await page.route("**/labels", (route) => {
    const form = new URLSearchParams(route.request().postData());
    const isTooLong = form.get("end") - form.get("start") > 25 * 3600e9;
    return isTooLong
      ? route.fulfill({ status: 400, body: "the query time range exceeds the limit" })
      : route.continue();
  });
  await page.locator(rowSelector).click();
  await clickButton(page, "Context");
  await page.getByText("Context reaches 12 hours from the line.").waitFor();
  await waitForTexts(page, ".neighbor .line", ["only"]);
});

test("the tooltip has the value of a spike that is narrower than a pixel", async (context) => {
  await pushLines("spike", createLines(7, String).concat(["last"]));
  const range = { start: new Date(baseTime - 86_340_000).toISOString(), end: baseRange.end };
  const page = await openPage(context, {
    tenant: "spike",
    query: `sum(count_over_time(${query}[3s])) or vector(1)`,
    ...range,
  });
  const { x, y, width, height } = await page.locator(".curve").boundingBox();
  const values = new Set();
  for (let offset = -6; offset <= 1; offset++) {
    await page.mouse.move(Math.round(x + width + offset), y + height / 2);
    values.add(await page.locator(".tooltip b").textContent());
  }
  assert.ok(values.has("7"), `the tooltip had ${[...values]}`);
});

test("extreme values are drawn, and infinite ones are named", async (context) => {
  const page = await openPage(context, {});
  for (const value of ["1.7976931348623157e+308", "-1.7e+308", "5e-324"]) {
    await enterQuery(page, `vector(${value})`);
    await page.locator(`#chart > .legend b[title="${value}"]`).waitFor();
    assert.match(await page.locator(".curve").getAttribute("d"), /^M[\d.]+,[\d.]+h0L/);
  }
  await enterQuery(page, "vector(1e308) * 10");
  await page.getByText("Some values are infinite").waitFor();
});

test("a line among many ties has its parsed fields", async (context) => {
  await pushTies(
    { tenant: "tied-fields" },
    createLines(150, (index) => `{"msg":"Ошибка","id":"r${index}"}`),
  );
  const page = await openPage(context, { tenant: "tied-fields", query });
  await page.getByText('"r3"').click();
  await waitForTexts(page, ".parsed-field", ["id=r3", "msg=Ошибка"]);
});

test("the list and the download have one order across streams and pages", async (context) => {
  const tenant = "tied-streams";
  const getLines = (pod) => createLines(90, (index) => `${pod} ${index}`);
  const pods = ["a", "b", "m", "y", "z"];
  for (const pod of pods) await pushTies({ tenant }, getLines(pod), { pod });
  const page = await openPage(context, { tenant, query });
  for (const count of [200, 400]) {
    await page.getByText(`Newest ${count} lines`).waitFor();
    await clickButton(page, "Load more");
  }
  await waitForTexts(page, rowSelector, pods.flatMap(getLines).reverse());
  assert.deepEqual((await downloadText(page)).rows, pods.flatMap(getLines));
});

test("a label narrows each selector of a ratio", async (context) => {
  await pushLines("ratio", ["error", "fine"], { pod: "p1" });
  await pushLines("ratio", createLines(8, String), { pod: "p2" });
  const ratio = `sum(count_over_time(${query} |= "error" [1h])) / sum(count_over_time(${query}[1h]))`;
  const page = await openPage(context, { tenant: "ratio", query: ratio });
  await page.locator("#labels").getByText("pod", { exact: true }).click();
  await clickButton(page, "p1");
  await waitForTexts(page, "#chart > .legend li", ["{}0.5"]);
});

test("Live stops counting a dropped line once it has arrived", async (context) => {
  const identity = btoa("12345678");
  const timestamp = String(BigInt(baseTime) * 1_000_000n);
  let socket;
  const prepare = (page) =>
    page.routeWebSocket(/tail/, (route) => {
      socket = route;
      for (const cursor of ["a", "b"]) {
        route.send(
          JSON.stringify({ streams: [], identities: "", arrivals: [], cursor, dropped_entries: [{ identity }] }),
        );
      }
    });
  const page = await openPage(context, { tenant: "dropped", query, live: 1 }, { prepare });
  await page.getByText("at least 1 line dropped").waitFor();
  const streams = [{ stream: { app: "a" }, values: [[timestamp, "late", {}]] }];
  socket.send(JSON.stringify({ streams, identities: identity, arrivals: [1], cursor: "c" }));
  await waitForTexts(page, "#search-status", ["Live · 1 line received"]);
});

test("a level in the legend selects the lines that it counts", async (context) => {
  const tenant = "legend-levels";
  await pushLines(tenant, ['{"level":"INFO","m":1}']);
  await pushStream({ tenant }, { app: "b", detected_level: "ERROR" }, [
    [0, "failed"],
    [1, "overridden", { detected_level: "info" }],
  ]);
  await pushStream({ tenant }, { app: "b" }, [[2, "level=info"]]);
  const page = await openPage(context, { tenant });
  for (const [text, name, expected] of [
    [`${query} | json | keep m`, "unknown 1", ['{"level":"INFO","m":1}']],
    [`${query} | json | label_format detected_level=level`, "info 1", ['{"level":"INFO","m":1}']],
    ['{app="b"}', "error 2", ["overridden", "failed"]],
    ['{app="b"}', "info 1", ["level=info"]],
  ]) {
    await enterQuery(page, text);
    await clickButton(page, name);
    await page.getByRole("button", { name, pressed: true }).waitFor();
    await waitForTexts(page, rowSelector, expected);
  }
});

test("Load more offers partial results, and their download says so", async (context) => {
  await pushLines("partial-pages", createLines(201, String));
  const page = await openPage(context, { tenant: "partial-pages", query });
  await page.locator(".bar").waitFor();
  await page.route("**/query_range", async (route) => {
    if (!route.request().postData().includes("allow_partial=true")) {
      return route.fulfill({ status: 503, body: "no read quorum; allow_partial=true answers" });
    }
    const response = await route.fetch();
    return route.fulfill({ response, json: { ...(await response.json()), warnings: ["partial answer"] } });
  });
  await clickButton(page, "Load more");
  await clickButton(page, "Show partial results");
  assert.match((await downloadText(page)).name, /-partial\.log$/);
});

test("Forward returns to the range of the last run, and an impossible date is refused", async (context) => {
  const page = await openPage(context, { tenant: "rerun" });
  await enterQuery(page, query);
  await page.getByText("No results").waitFor();
  const time = Date.now() + 5000;
  await pushStream({ tenant: "rerun" }, { app: "a" }, [[(time - baseTime) * 1e6, "new"]]);
  await page.clock.setFixedTime(time + 1000);
  await clickButton(page, "Run");
  await waitForTexts(page, rowSelector, ["new"]);
  await page.goBack();
  await page.getByText("No logs in this time range").waitFor();
  await page.goForward();
  await waitForTexts(page, rowSelector, ["new"]);
  const invalidPage = await openPage(context, { query, start: "2027-02-30T00:00:00Z", end: "2027-03-03T00:00:00Z" });
  await invalidPage.getByRole("alert").getByText("in the URL").waitFor();
});

test("Context and the link tell lines of one timestamp apart that differ only at their end", async (context) => {
  const tenant = "long-ties";
  const lines = ["a", "b"].map((suffix) => "x".repeat(10_000) + suffix);
  await pushTies({ tenant }, lines);
  const page = await openPage(context, { tenant, query });
  const row = page.locator(".entry").nth(1);
  const [line] = lines;
  await row.locator("summary time").click();
  await clickButton(page, "Context");
  await waitForTexts(page, '.neighbor[aria-current="true"] .line', [line]);
  await page.getByRole("link", { name: "Link to this line" }).click();
  await page.waitForURL(/line=/);
  await waitForTexts(page, `.entry[open] > ${rowSelector}`, [line]);
});

test("patterns of colored lines show their text, and select their lines", async (context) => {
  const tenant = "colored-patterns";
  const formatLine = (word, index) => `\x1b[1;31m${word}\x1b[0m payment \x1b[36mcode\x1b[0m=${index}`;
  await pushLines(tenant, [formatLine("failed", 1), formatLine("failed", 2), "\x1b[32mother\x1b[0m"]);
  const page = await openPage(context, { tenant, query, patterns: 1 });
  await waitForTexts(page, "#patterns code", ["failed payment code=<_>", "other"]);
  await page.getByRole("row", { name: "failed" }).getByRole("button", { name: "Show" }).click();
  await waitForTexts(page, rowSelector, ["failed payment code=2", "failed payment code=1"]);
});

test("a level in the legend selects its lines if a stream label and the metadata have different levels", async (context) => {
  const tenant = "conflicting-levels";
  for (const [index, label] of ["error", "info"].entries()) {
    await pushStream({ tenant }, { app: "a", detected_level: label }, [
      [2 * index, `${label} with error`, { detected_level: "error" }],
      [2 * index + 1, `${label} with info`, { detected_level: "info" }],
    ]);
  }
  await pushStream({ tenant }, { app: "a" }, [[4, "level=info"]]);
  for (const [name, expected] of [
    ["error 2", ["error with info", "error with error"]],
    ["info 3", ["level=info", "info with info", "info with error"]],
  ]) {
    const page = await openPage(context, { tenant, query });
    await clickButton(page, name);
    await page.getByRole("button", { name, pressed: true }).waitFor();
    await waitForTexts(page, rowSelector, expected);
  }
});
