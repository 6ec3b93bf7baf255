import { execFileSync } from "node:child_process";
import { readFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";
import { type BrowserContextOptions, chromium, type Locator, type Page } from "playwright-core";
import { expect, onTestFinished } from "vitest";

export const buildDirectory = fileURLToPath(new URL("../../build", import.meta.url));

/** Starts Chromium for the current test. An uncaught error or a policy violation fails the test. */
export async function openPage(options: BrowserContextOptions = {}) {
  const executablePath = execFileSync("which", [process.env.CHROMIUM ?? "chromium"], {
    encoding: "utf8",
  }).trim();
  const browser = await chromium.launch({
    executablePath,
    args: ["--disable-gpu", "--disable-quic", "--disable-sync"],
  });
  const page = await browser.newPage({
    viewport: { width: 1440, height: 900 },
    timezoneId: "UTC",
    ...options,
  });
  page.setDefaultTimeout(20_000);
  const errors: string[] = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => {
    if (/Content.Security.Policy|Trusted/.test(message.text())) errors.push(message.text());
  });
  onTestFinished(async ({ task }) => {
    if (task.result?.state === "fail") await saveScreenshot(page, `failed-${task.id}`);
    await browser.close();
    expect(errors).toEqual([]);
  });
  return page;
}

export function getPanel(page: Page, name: string) {
  return page.getByRole("region", { name, exact: true });
}

export function getGroup(page: Page, name: string) {
  return page.getByRole("group", { name });
}

export function clickButton(scope: Page | Locator, name: string) {
  return scope.getByRole("button", { name, exact: true }).first().click();
}

export async function confirmCommand(page: Page, buttonName: string) {
  await clickButton(page, buttonName);
  await clickButton(page, "Confirm");
}

export function selectPage(page: Page, name: string) {
  return page.getByRole("navigation").getByRole("link", { name }).click();
}

export function expectText(
  locator: Locator,
  expected: string | RegExp,
  options?: { timeout: number },
) {
  return expect.poll(() => locator.innerText(), options).toMatch(expected);
}

export function expectNotice(page: Page, expected: string | RegExp, options?: { timeout: number }) {
  return expectText(page.getByRole("log", { includeHidden: true }), expected, options);
}

export async function signIn(page: Page, url: string, token: string) {
  await page.goto(url);
  await page.getByLabel("token").fill(token);
  await clickButton(page, "Sign in");
}

export async function downloadFile(page: Page, buttonName: string) {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    clickButton(page, buttonName),
  ]);
  return readFile(await download.path(), "utf8");
}

export function saveScreenshot(page: Page, name: string) {
  return page.screenshot({ path: `${buildDirectory}/screenshots/${name}.png` });
}

/** Delays the requests that match `pattern` until the returned function is called. */
export async function blockRequests(page: Page, pattern: RegExp) {
  let unblockRequests = () => {};
  const unblocked = new Promise<void>((resolve) => (unblockRequests = resolve));
  await page.route(pattern, (route) => unblocked.then(() => route.fallback()));
  return unblockRequests;
}

/** Submits a shed of 2 MW and then of 20 MW. The preview of 2 MW arrives last. */
export async function submitReplacedShed(page: Page) {
  const unblockPreview = await blockRequests(page, /preview\?mw=2&/);
  await selectPage(page, "Manual shed");
  // One task submits 2 and enters 20, so the first preview cannot time out in between.
  await page.getByLabel("Amount in MW").evaluate((input: HTMLInputElement) => {
    for (const value of ["2", "20"]) {
      input.value = value;
      input.form!.requestSubmit();
    }
  });
  await expectText(page.getByRole("dialog"), "Shed 20 MW");
  unblockPreview();
  for (let index = 0; index < 2; ++index) await page.waitForResponse(/restore/);
}
