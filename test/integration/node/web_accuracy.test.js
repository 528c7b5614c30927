// Tests that the web page shows the lines, numbers and times of the answer.

import assert from "node:assert/strict";
import { test } from "node:test";
import { baseRange, baseTime, enterText, openPage, pushStream, waitForTexts } from "./web_driver.js";

const formatTime = (time) => new Date(time).toISOString();

test("the steps of a metric query cover the range, or say that they do not", async (context) => {
  await pushStream({ tenant: "steps" }, { app: "a" }, [
    [1, "1"],
    [2, "2"],
  ]);
  const openChart = (window, startOffset, endOffset) =>
    openPage(context, {
      tenant: "steps",
      query: `sum(count_over_time({app="a"}[${window}]))`,
      start: formatTime(baseTime + startOffset * 1000),
      end: formatTime(baseTime + endOffset * 1000),
    });
  await waitForTexts(await openChart("1m", -86_200, 200), "#chart > .legend :is(span, b)", ["{}", "2"]);
  await waitForTexts(await openChart("1h", -86_399, 1), "#chart > .legend li", ["{}2"]);
  const page = await openChart("1s", -86_200, 200);
  await page.locator("#search-notice").getByText("are not counted").waitFor();
  assert.equal(await page.getByText("Nothing matches").count(), 0);
});

test("a chart that is too large for the node has fewer steps, and says so", async (context) => {
  for (const body of ["the query needs more than 40265280 bytes of memory", "the query has more than 100000 series"]) {
    const rejectShortSteps = (route) =>
      new URLSearchParams(route.request().postData()).get("step") === "60000ms"
        ? route.fulfill({ status: 400, body })
        : route.continue();
    const prepare = (page) => page.route("**/query_range", rejectShortSteps);
    const range = { start: formatTime(baseTime - 86_400_000), end: formatTime(baseTime) };
    const query = 'sum(rate({app="a"}[1m])) or vector(3)';
    const page = await openPage(context, { tenant: "fewer-steps", query, ...range }, { prepare });
    await page.locator("#search-notice").getByText("The step of 346 s exceeds").waitFor();
    await waitForTexts(page, "#chart > .legend li", ["{}3"]);
  }
});

test("the histogram of a range of decades has its last bar", async (context) => {
  await pushStream({ tenant: "decades" }, { app: "a" }, [[1, "line"]]);
  // A fiftieth of this range is 17029440.1 s, which becomes longer as a float.
  const range = { start: formatTime(baseTime + 60_000 - 851_472_005_000), end: formatTime(baseTime + 60_000) };
  const page = await openPage(context, { tenant: "decades", query: '{app="a"}', ...range });
  await waitForTexts(page, "#chart > .legend b", ["1"]);
});

test("values are exact, and the labels of the axis are whole", async (context) => {
  const page = await openPage(context, {});
  for (const [value, expected] of [
    ["1234567890123", "1,234,567,890,123"],
    ["0.000000123", "1.23e-7"],
    ["0.000123", "0.000123"],
    ["1e30", "1e+30"],
  ]) {
    await enterText(page, "LogQL query", `vector(${value})`);
    await waitForTexts(page, "#chart > .legend b", [expected]);
    await waitForTexts(page, ".curve", [""]);
    const offsets = await page.locator(".plot text").evaluateAll((labels) => labels.map((label) => label.getBBox().x));
    assert.ok(Math.min(...offsets) >= 0, `the labels for ${value} start at ${offsets}`);
  }
});

test("Load more has no gaps or repeats after a push with the same timestamp", async (context) => {
  const pushLines = async (shard, count) => {
    const lines = Array.from({ length: count }, (_, index) => `${shard} ${index % 250}`);
    await pushStream(
      { tenant: "ties" },
      { app: "a", shard },
      lines.map((line) => [7, line]),
    );
    return lines;
  };
  const expected = await pushLines("m", 500);
  const page = await openPage(context, { tenant: "ties", query: '{app="a"}' });
  await page.getByText("Newest 200 lines").waitFor();
  expected.push(...(await pushLines("a", 30)));
  // These lines precede the cursor.
  for (const shard of ["m", "y", "z"]) await pushLines(shard, 30);
  await page.getByRole("button", { name: "Load more" }).click();
  await page.getByText("Newest 400 lines").waitFor();
  await page.getByRole("button", { name: "Load more" }).click();
  await page.locator("#load-more").waitFor({ state: "hidden" });
  assert.deepEqual((await page.locator(".line").allTextContents()).sort(), expected.sort());
});

test("Load more has no repeats if a template calls now", async (context) => {
  const lines = Array.from({ length: 300 }, (_, index) => `${index}`);
  await pushStream(
    { tenant: "clock" },
    { app: "a" },
    lines.map((line) => [7, line]),
  );
  for (const stage of ['line_format "{{ __line__ }} {{ now }}"', "label_format name=app, time=`{{ now.UnixNano }}`"]) {
    const page = await openPage(context, { tenant: "clock", query: `{app="a"} | ${stage}` });
    await page.getByText("Newest 200 lines").waitFor();
    await pushStream({ tenant: "clock" }, { app: "a" }, [[7, `${lines.length}`]]);
    await page.getByRole("button", { name: "Load more" }).click();
    await page.locator("#load-more").waitFor({ state: "hidden" });
    const actual = (await page.locator(".line").allTextContents()).map((line) => line.split(" ")[0]);
    assert.deepEqual(actual, [...lines].reverse());
    lines.push(`${lines.length}`);
  }
});

test("Load more replaces the lines of the last timestamp after a conflict", async (context) => {
  const values = Array.from({ length: 300 }, (_, index) => [index < 150 ? 7 : 8, `${index}`]);
  await pushStream({ tenant: "conflict" }, { app: "a" }, values);
  const rejectCursor = (route) => {
    const parameters = new URLSearchParams(route.request().postData());
    const isRejected = parameters.has("cursor") && parameters.get("rewind") !== "true";
    return isRejected ? route.fulfill({ status: 409, body: "conflict" }) : route.continue();
  };
  const prepare = (page) => page.route("**/query_range", rejectCursor);
  const page = await openPage(context, { tenant: "conflict", query: '{app="a"}' }, { prepare });
  await page.getByRole("button", { name: "Load more" }).click();
  await waitForTexts(page, ".line", values.map(([, line]) => line).reverse());
});

test("a page that is too large for the node is loaded in parts", async (context) => {
  const values = Array.from({ length: 60 }, (_, index) => [index, `line ${index}`]);
  await pushStream({ tenant: "large" }, { app: "a" }, values);
  const rejectLargePages = (route) =>
    Number(new URLSearchParams(route.request().postData()).get("limit")) > 60
      ? route.fulfill({ status: 400, body: "the result needs more than 154 MiB of memory" })
      : route.continue();
  const prepare = (page) => page.route("**/query_range", rejectLargePages);
  const page = await openPage(context, { tenant: "large", query: '{app="a"}' }, { prepare });
  await page.getByRole("button", { name: "Load more" }).click();
  await waitForTexts(page, ".line", values.map(([, line]) => line).reverse());
});

test("Run keeps a range in the hour that daylight saving time repeats", async (context) => {
  const range = { start: "2026-11-01T06:10:00.000Z", end: "2026-11-01T06:40:00.000Z" };
  const page = await openPage(context, range, { timezoneId: "America/New_York" });
  await page.getByRole("button", { name: "Run" }).click();
  assert.deepEqual(Object.fromEntries(new URL(page.url()).searchParams), range);
});

test("a field with invalid UTF-8 selects its line", async (context) => {
  const values = ["Jos\xe9.", "Jose.", "Jos\xe9x"].map((user) => [`${baseTime}000000`, `user=${user}`]);
  const response = await fetch(`${process.env.HEADER_NODE_URL}/loki/api/v1/push`, {
    method: "POST",
    headers: { "Content-Type": "application/json", "X-Scope-OrgID": "bytes" },
    body: Buffer.from(JSON.stringify({ streams: [{ stream: { app: "a" }, values }] }), "latin1"),
  });
  assert.equal(response.status, 204);
  const page = await openPage(context, { tenant: "bytes", query: '{app="a"} | logfmt' });
  await page.locator("summary", { hasText: "Jos\ufffd." }).click();
  await page.getByRole("button", { name: "user=Jos\ufffd." }).click();
  await waitForTexts(page, ".line", ["user=Jos\ufffd."]);
});

test("the range of a URL is used exactly, or refused", async (context) => {
  await pushStream({ tenant: "url" }, { app: "a" }, [
    [100e6, "before"],
    [251e6, "inside"],
    [900e6, "after"],
  ]);
  const query = `tenant=url&query=${encodeURIComponent('{app="a"}')}`;
  const start = formatTime(baseTime + 251 + 330 * 60_000).replace("Z", "+05:30");
  const page = await openPage(context, `${query}&start=${start}&end=${formatTime(baseTime + 900)}`);
  await waitForTexts(page, "#chart > .legend li", ["unknown1"]);
  await enterText(page, "LogQL query", '{app="a"} | line_format "{{__line__}}!"');
  await waitForTexts(page, ".line", ["inside!"]);
  for (const range of [
    `start=${baseRange.start}`,
    `start=day 1&end=${baseRange.end}`,
    `start=${baseRange.start.replace("Z", "5Z")}&end=${baseRange.end}`,
    "since=1h",
  ]) {
    const invalidPage = await openPage(context, `${query}&${range}`);
    await invalidPage.getByRole("alert").getByText("in the URL").waitFor();
  }
});

test("a stream label gives the level of its lines", async (context) => {
  await pushStream({ tenant: "level" }, { app: "a", detected_level: "ERROR" }, [[0, "declined"]]);
  const page = await openPage(context, { tenant: "level", query: '{app="a"}' });
  await waitForTexts(page, ".level", ["error"]);
  await waitForTexts(page, "#chart > .legend li", ["error1"]);
});

test("lines have their detected level, whatever a stream label detected_level calls it", async (context) => {
  const account = { tenant: "level-label" };
  await pushStream(account, { app: "a", detected_level: "WARNING" }, [[1, "first"]]);
  await pushStream(account, { app: "a", detected_level: "ERROR" }, [[2, "second"]]);
  await pushStream(account, { app: "a", detected_level: "audit" }, [[3, "third"]]);
  await pushStream(account, { app: "a" }, [[4, "level=warn"]]);
  const page = await openPage(context, { ...account, query: '{app="a"}', ...baseRange });
  await waitForTexts(page, "#chart > .legend li", ["error1", "warn2", "unknown1"]);
  await waitForTexts(page, ".level", ["warn", "", "error", "warn"]);
});
