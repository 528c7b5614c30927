// Follows docs/web.md through the incident of `ringlog cluster --demo`.

import assert from "node:assert/strict";
import { test } from "node:test";
import { openPage, waitForTexts } from "./web_driver.js";

for (const width of [1280, 375]) {
  test(`clicks lead from the start page to the cause of the incident, at a width of ${width}`, async (context) => {
    const page = await openPage(context, {}, { prepare: (page) => page.setViewportSize({ width, height: 800 }) });
    const waitForView = async (selector, expected) => {
      await waitForTexts(page, selector, expected);
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
    };
    await waitForView("tr:first-child .service-name", ["payments"]);
    await page.getByRole("link", { name: "payments", exact: true }).click();
    const pattern = 'level=warn msg="connection pool exhausted, retrying charge" order=<_> attempt=<_>';
    await waitForView("tr:first-child :is(.badge, code)", ["new", pattern]);
    await page.getByRole("button", { name: "Show" }).first().click();
    await page.getByRole("button", { name: "Fields" }).click();
    await page.locator(".field summary", { hasText: "version" }).click();
    await waitForView(".value", ["2.4.1"]);
    await page.locator("summary time").first().click();
    await page.getByRole("link", { name: "Show whole trace" }).click();
    await waitForView("summary .service", ["gateway", "checkout", ...Array(41).fill("payments"), "checkout"]);
  });
}
