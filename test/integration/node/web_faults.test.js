// Tests the web page while its node is silent or gone. The browser's routes stand for the faults, and its clock is advanced.

import assert from "node:assert/strict";
import { test } from "node:test";
import { enterText, openPage, pushStream, waitForTexts } from "./web_driver.js";

const neverRespond = () => {};
const installClock = (page) => page.clock.install();

for (const [state, handleRequest] of [
  ["silent", neverRespond],
  ["gone", (route) => route.abort()],
]) {
  test(`the ring is removed when its node is ${state}`, async (context) => {
    const page = await openPage(context, { view: "ring" }, { prepare: installClock });
    await page.locator(".badge").first().waitFor();
    await page.route("**/admin/ring", handleRequest);
    await page.waitForRequest("**/admin/ring");
    await page.clock.fastForward(10_000);
    await waitForTexts(page, ".badge", []);
    await page.getByRole("alert").getByText("The request to").waitFor();
    await page.unrouteAll();
    await page.locator(".badge").first().waitFor();
  });
}

test("a search on a silent node warns, and then fails", async (context) => {
  const page = await openPage(context, {}, { prepare: installClock });
  await page.route("**/query_range", neverRespond);
  await enterText(page, "LogQL query", '{app="a"}');
  await page.clock.fastForward(10_000);
  await page.getByRole("status").getByText("no answer").waitFor();
  await page.clock.fastForward(120_000);
  await page.getByRole("alert").getByText("no answer within 120 s").waitFor();
});

test("the labels of a tenant are removed when another is entered", async (context) => {
  await pushStream({ tenant: "first" }, { app: "private" }, [[0, "line"]]);
  const page = await openPage(context, { tenant: "first" });
  await page.locator("aside").getByRole("button", { name: "private" }).waitFor();
  await page.route("**/labels", neverRespond);
  await enterText(page, "Tenant", "second");
  await waitForTexts(page, "#labels", ["Loading…"]);
});

test("an idle tail receives frames from a healthy node", async (context) => {
  let frameCount = 0;
  const prepare = (page) => page.on("websocket", (socket) => socket.on("framereceived", () => frameCount++));
  const page = await openPage(context, { tenant: "idle", query: '{app="a"}', live: "1" }, { prepare });
  for (const deadline = Date.now() + 45_000; frameCount < 2; await page.waitForTimeout(100)) {
    assert.ok(Date.now() < deadline, `${frameCount} frames arrived in 45 s`);
  }
  await page.locator("#live.connected").waitFor();
});

test("a search without a read quorum offers partial results for that search only", async (context) => {
  await pushStream({ tenant: "partial" }, { app: "a" }, [[0, "remaining line"]]);
  const page = await openPage(context, { tenant: "partial" });
  await page.route("**/query_range", async (route) => {
    if (!route.request().postData().includes("allow_partial=true")) {
      return route.fulfill({ status: 503, body: "no read quorum; allow_partial=true answers" });
    }
    const json = { ...(await (await route.fetch()).json()), warnings: ["partial answer: node-1 is unavailable"] };
    return route.fulfill({ json });
  });
  await enterText(page, "LogQL query", '{app="a"}');
  await page.getByRole("button", { name: "Show partial results" }).click();
  await page.getByText("remaining line").waitFor();
  await page.getByRole("alert").getByText("node-1 is unavailable").waitFor();
  await page.locator("#chart svg").first().waitFor();
  await enterText(page, "LogQL query", '{app="a"} |= "line"');
  await page.getByRole("button", { name: "Show partial results" }).waitFor();
  await waitForTexts(page, "#search-warning", [""]);
});
