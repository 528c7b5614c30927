// Test files run in the order of their names. This one is last, so no other meets the outage.

import assert from "node:assert/strict";
import { test } from "node:test";
import { openPage, waitForTexts } from "./web_driver.js";

const { BUCKET_CONTROL_URL } = process.env;

test("the ring view warns while the bucket is stopped", async (context) => {
  const controlBucket = async (action) =>
    assert.ok((await fetch(`${BUCKET_CONTROL_URL}/${action}`, { method: "POST" })).ok);
  await controlBucket("kill");
  const page = await openPage(context, { view: "ring" });
  const warning = page.getByRole("alert").getByText("cannot read the bucket");
  await warning.waitFor().finally(() => controlBucket("restart"));
  await page.reload();
  await waitForTexts(page, "#ring .error", [""]);
});
