// Tests Live on the web page while its connection fails.

import assert from "node:assert/strict";
import { test } from "node:test";
import { enterText, openPage, pushStream, waitForTexts } from "./web_driver.js";

const { OTHER_HEADER_NODE_URL, NODE_CONTROL_URL } = process.env;

/** The action is "kill" or "restart", of the node that serves the page. */
async function controlNode(action) {
  const response = await fetch(`${NODE_CONTROL_URL}/${action}`, { method: "POST" });
  assert.equal(response.status, 200, await response.text());
}

const emptyFrame = '{"streams":[],"cursor":"invalid","position":1,"arrivals":[],"identities":""}';

/** Opens a live tail whose messages come from the returned sockets, of which each connection adds one. */
async function openMockedPage(context) {
  const sockets = [];
  const prepare = async (page) => {
    await page.clock.install();
    await page.routeWebSocket(/tail/, (socket) => {
      sockets.push(socket);
      socket.send(emptyFrame);
    });
  };
  const page = await openPage(context, { query: '{app="a"}', live: "1" }, { prepare });
  await waitForTexts(page, "#search-status", ["Live · 0 lines received"]);
  return { page, sockets };
}

test("Live warns while its node is silent, and then reconnects", async (context) => {
  const { page, sockets } = await openMockedPage(context);
  await page.clock.fastForward(20_000);
  await page.getByRole("alert").getByText("has sent nothing").waitFor();
  assert.equal(await page.locator("#live.connected").count(), 0);
  sockets[0].send(emptyFrame);
  await page.locator("#live.connected").waitFor();
  await waitForTexts(page, "#search-error", [""]);
  await page.clock.fastForward(60_000);
  await page.locator("#live.connected").waitFor();
  assert.equal(new URL(sockets[1].url()).searchParams.get("resume_from"), "invalid");
});

test("Live is off after an invalid query", async (context) => {
  const { page } = await openMockedPage(context);
  await enterText(page, "LogQL query", "{");
  await page.getByRole("button", { name: "Live", pressed: false }).waitFor();
  assert.equal(await page.locator("#live.connected").count(), 0);
});

test("Live is off, with the cause, after the node refuses its cursor", async (context) => {
  // The first frame gets an invalid cursor, and ends its connection.
  const corruptFirstFrame = (data) => {
    window.WebSocket = class extends WebSocket {
      constructor(...parameters) {
        super(...parameters);
        this.addEventListener("open", () => {
          this.dispatchEvent(new MessageEvent("message", { data }));
          this.close();
        });
      }
    };
  };
  const prepare = (page) => page.addInitScript(corruptFirstFrame, emptyFrame);
  const page = await openPage(context, { query: '{app="a"}', live: "1" }, { prepare });
  await page.getByRole("alert").getByText("The live tail ended: resume_from is not the cursor of a tail").waitFor();
  await page.getByRole("button", { name: "Live", pressed: false }).waitFor();
  assert.equal(await page.locator("#live.connected").count(), 0);
});

test("Live reconnects after its node restarts, and shows each line once", async (context) => {
  const tenant = "restart";
  const lines = Array.from({ length: 152 }, (_, index) => `line ${index}`);
  const pushLine = (index) => pushStream({ url: OTHER_HEADER_NODE_URL, tenant }, { app: "a" }, [[index, lines[index]]]);
  await pushLine(0);
  const page = await openPage(context, { tenant, query: '{app="a"}', live: "1" });
  await waitForTexts(page, "#search-status", ["Live · 1 line received"]);
  await controlNode("kill");
  try {
    for (let index = 1; index <= 150; index++) await pushLine(index);
    await waitForTexts(page, "#search-status", ["Reconnecting · 1 line received"]);
    await page.getByRole("alert").getByText("The live tail is interrupted").waitFor();
    assert.equal(await page.locator("#live.connected").count(), 0);
  } finally {
    await controlNode("restart");
  }
  await waitForTexts(page, "#search-status", ["Live · 151 lines received"]);
  await pushLine(151);
  await waitForTexts(page, ".line", lines.toReversed());
  await page.locator("#live.connected").waitFor();
  await waitForTexts(page, "#search-error", [""]);
});
