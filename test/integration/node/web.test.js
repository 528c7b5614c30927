// Tests the functions of the web page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { baseRange, baseTime, enterText, openPage, pushStream, waitForTexts } from "./web_driver.js";

const { TOKEN_NODE_URL, TOKEN } = process.env;

test("HTML in lines, labels and metadata stays text", async (context) => {
  const html = `<img src=x onerror="alert(1)"><script>alert(2)</script><b>bold</b> &amp; \\`;
  await pushStream({ tenant: "html" }, { app: html }, [[0, html, { note: html }]]);
  const page = await openPage(context, { tenant: "html" });
  await page.locator("aside").getByRole("button", { name: html }).click();
  await waitForTexts(page, ".line", [html]);

  await enterText(page, "LogQL query", '{app=~".+"} |= "<b>"');
  await waitForTexts(page, "mark", ["<b>"]);
  await waitForTexts(page, ".line", [html]);
  await page.locator(".line").click();
  await waitForTexts(page, ".chip", [`app=${html}`, `service_name=${html}`, "detected_level=unknown", `note=${html}`]);
  assert.equal(await page.locator("#logs-view :is(img, script), .entry b").count(), 0);

  await enterText(page, "LogQL query", 'sum by (app) (count_over_time({app=~".+"}[1m]))');
  await waitForTexts(page, "#chart > .legend span", [`{app=${JSON.stringify(html)}}`]);
});

test("labels and fields narrow the query, and the URL restores it", async (context) => {
  const account = { tenant: "browse" };
  await pushStream(account, { app: "api", env: "prod" }, [
    [1, "status=200"],
    [2, "status=500"],
  ]);
  await pushStream(account, { app: "api", env: "test" }, [[3, "status=404"]]);
  await pushStream(account, { app: "web", env: "prod" }, [[4, "web"]]);
  const page = await openPage(context, {});
  await page.getByText("This tenant has no logs in the time range.").waitFor();
  await enterText(page, "Tenant", "browse");
  await page.locator("aside").getByRole("button", { name: "web" }).click();
  await waitForTexts(page, ".line", ["web"]);
  await page.getByRole("button", { name: "api" }).click();
  await page.locator("aside summary", { hasText: "env" }).click();
  await page.getByRole("button", { name: "prod" }).click();
  await waitForTexts(page, ".line", ["status=500", "status=200"]);
  assert.equal(await page.getByLabel("LogQL query").inputValue(), '{service_name="api", env="prod"}');

  await enterText(page, "LogQL query", '({app="api"} | logfmt) # comment');
  await waitForTexts(page, "#chart > .legend li", ["unknown3"]);
  await page.locator("summary", { hasText: "status=500" }).press("Enter");
  await page.getByRole("button", { name: "status=500" }).press("Enter");
  await waitForTexts(page, ".line", ["status=500"]);

  const sharedPage = await openPage(context, new URL(page.url()).searchParams);
  await waitForTexts(sharedPage, ".line", ["status=500"]);
  await page.goBack();
  await waitForTexts(page, ".line", ["status=404", "status=500", "status=200"]);
});

test("line filters are highlighted", async (context) => {
  await pushStream({ tenant: "marks" }, { app: "a" }, [[0, `Timeout (a.b) axb after 250 ms ${"a".repeat(60)}!`]]);
  const query = '{app="a"} |= "(a.b)" or `after` != "x.y" |~ "(?i)TIMEOUT|\\\\d+" # |= "ms"';
  const page = await openPage(context, { tenant: "marks", query });
  await waitForTexts(page, "mark", ["Timeout", "(a.b)", "after", "250"]);

  // JavaScript needs exponential time for this expression, but the page must stay usable.
  await enterText(page, "LogQL query", '{app="a"} |~ "(a+)+$|!"');
  await waitForTexts(page, "#chart > .legend li", ["unknown1"]);
  await enterText(page, "LogQL query", '{app="a"} |= "axb"');
  await waitForTexts(page, "mark", ["axb"]);
});

test("Load more has no gaps or repeats when pages share a timestamp", async (context) => {
  const values = Array.from({ length: 520 }, (_, index) => [Math.min(Math.max(index, 30), 500), `line ${index}`]);
  await pushStream({ tenant: "pages" }, { app: "a" }, values);
  const page = await openPage(context, { tenant: "pages", query: '{app="a"}' });
  await pushStream(
    { tenant: "pages" },
    { app: "b" },
    values.map(([, line]) => [7, line]),
  );
  const expected = values.map(([, line]) => line).reverse();
  for (const app of ["a", "b"]) {
    await enterText(page, "LogQL query", `{app="${app}"}`);
    for (const count of [200, 400]) {
      await waitForTexts(page, ".line", expected.slice(0, count));
      await page.getByRole("button", { name: "Load more" }).click();
    }
    await waitForTexts(page, ".line", expected);
    assert.equal(await page.locator("#load-more").isVisible(), false);
  }
});

test("the histogram counts exactly the range, and dragging narrows it", async (context) => {
  await pushStream({ tenant: "volume" }, { app: "a" }, [
    [-1, "level=warn before"],
    [0, "level=error first"],
    [1e9 - 1, "level=error same bar"],
    [30e9, "level=info middle"],
    [60e9 - 1, "level=info last"],
    [60e9, "level=warn after"],
  ]);
  const page = await openPage(context, { tenant: "volume", query: '{app="a"}', ...baseRange });
  await waitForTexts(page, "#chart > .legend li", ["error2", "info2"]);
  await waitForTexts(page, ".bar", ["", "", ""]);
  assert.equal(await page.locator(".line").count(), 4);

  const { x, y, width } = await page.locator(".plot").boundingBox();
  await page.mouse.move(x + width * 0.3, y + 50);
  await page.mouse.down();
  await page.mouse.move(x + width * 0.7, y + 50);
  await page.mouse.up();
  await waitForTexts(page, ".line", ["level=info middle"]);
  const zoomedUrl = page.url();
  await page.getByRole("button", { name: "Run" }).click();
  assert.equal(page.url(), zoomedUrl);
});

test("a metric query is drawn as a chart", async (context) => {
  await pushStream({ tenant: "metric" }, { app: "a" }, [
    [0, "1"],
    [1, "2"],
    [2, "3"],
  ]);
  await pushStream({ tenant: "metric" }, { app: "b" }, [[0, "1"]]);
  const query = 'sum by (app) (count_over_time({app=~".+"}[5m]))';
  const page = await openPage(context, { tenant: "metric", query, ...baseRange });
  await waitForTexts(page, "#chart > .legend li", ['{app="a"}3', '{app="b"}1']);
  await waitForTexts(page, ".curve", ["", ""]);
  await page.locator(".plot").hover();
  await waitForTexts(page, ".tooltip b", ["3", "1"]);
  await enterText(page, "LogQL query", "vector(1e308) * 10");
  await waitForTexts(page, "#chart > .legend li", ["{}∞"]);
});

test("errors and empty results are explained", async (context) => {
  const page = await openPage(context, { query: '{app="a"} |=' });
  await page.getByRole("alert").getByText("parse error at line 1").waitFor();
  await enterText(page, "LogQL query", '{app="a"} | line_format "{{.a"');
  await page
    .getByRole("alert")
    .getByText(/line 1, col 25: .*unclosed action/)
    .waitFor();
  await enterText(page, "LogQL query", '{app="missing"}');
  await page.getByText("No results").waitFor();
  await waitForTexts(page, "#search-error", [""]);
  await enterText(page, "LogQL query", "vector(1)");
  await page.getByRole("button", { name: "Live" }).click();
  await page.getByRole("alert").getByText("Live mode needs a log query").waitFor();
});

test("the live tail shows each line of its tenant once", async (context) => {
  await pushStream({ tenant: "live" }, { app: "a" }, [[0, "old"]]);
  const page = await openPage(context, { tenant: "live", query: '{app="a"} |~ "old|new"', live: "1" });
  await waitForTexts(page, ".line", ["old"]);
  const offset = (Date.now() - baseTime) * 1e6;
  await pushStream({ tenant: "other" }, { app: "a" }, [[offset, "new foreign"]]);
  await pushStream({ tenant: "live" }, { app: "a" }, [
    [offset, "new <i>1</i>"],
    [offset, "filtered"],
    [offset, "new 2"],
  ]);
  await waitForTexts(page, ".line", ["new 2", "new <i>1</i>", "old"]);
  await waitForTexts(page, "#search-status", ["Live · 3 lines received"]);
});

test("a token authorizes searches and tails, and is in no URL", async (context) => {
  await pushStream({ url: TOKEN_NODE_URL, tenant: "acme", token: TOKEN }, { app: "a" }, [[0, "secret"]]);
  const page = await openPage(context, { query: '{app="a"}' }, { url: TOKEN_NODE_URL });
  const urls = [];
  for (const event of ["request", "websocket", "framenavigated"]) page.on(event, (source) => urls.push(source.url()));
  await page.getByRole("alert").getByText("A token is required").waitFor();
  await enterText(page, "Token", TOKEN);
  await waitForTexts(page, ".line", ["secret"]);
  await page.getByRole("button", { name: "Live" }).click();
  await page.reload();
  await waitForTexts(page, "#search-status", ["Live · 1 line received"]);
  assert.deepEqual(
    urls.filter((url) => decodeURIComponent(url).includes(TOKEN)),
    [],
  );
});

test("the ring view shows each node's state and load", async (context) => {
  const page = await openPage(context, {});
  await page.getByRole("button", { name: "Ring" }).click();
  await waitForTexts(page, "td:first-child", ["node-0", "node-1", "node-2"]);
  await waitForTexts(page, ".badge", ["active", "active", "active"]);
  const cells = await page.locator("tbody tr:first-child td").allTextContents();
  assert.match(
    cells.slice(0, -2).join("|"),
    /^node-0\|zone-a\|all\|active\|3\|\d+% of \d+ cores?\|[\d.]+ MiB of [\d.]+ \w+\|[\d.]+ \w+$/,
  );
  const hasRate = () => page.locator("td:nth-last-child(2)", { hasText: /^[1-9].*B\/s$/ }).count();
  for (let index = 0; !(await hasRate()); index++) {
    assert.ok(index < 300, "no node has an accepted rate");
    await pushStream({ tenant: "ring-rate" }, { app: "a" }, [[index, "x".repeat(1000)]]);
    await page.waitForTimeout(100);
  }
  await waitForTexts(page, "td:last-child", Array(3).fill("0 B/s"));
  const rotations = await page.locator(".arc").evaluateAll((arcs) => arcs.map((arc) => arc.getAttribute("transform")));
  assert.deepEqual(
    rotations,
    [-90, 30, 150].flatMap((angle) => Array(3).fill(`rotate(${angle})`)),
  );
});
