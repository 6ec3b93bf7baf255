import { execFile } from "node:child_process";
import { once } from "node:events";
import { promisify } from "node:util";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import {
  clickButton,
  confirmCommand,
  expectNotice,
  expectText,
  getPanel,
  openPage,
  saveScreenshot,
  selectPage,
  signIn,
} from "./browser";
import { startIdentityProvider } from "./identity_provider";
import {
  program,
  type StandIn,
  startStandIn,
  waitForLeader,
  writeOidcDeployment,
} from "./stand_in";

const CLI_PORT = 17399;

const clickProvider = (page: Page) => page.getByRole("button", { name: "Sign in with" }).click();

async function logIn(page: Page, login: string) {
  await page.getByLabel("Login").fill(login);
  await clickButton(page, "Log in");
}

async function signInAs(page: Page, login: string) {
  await clickProvider(page);
  await logIn(page, login);
}

/** It does not block this process, which runs the provider. */
function runAs(standIn: StandIn, token: string, ...commandArguments: string[]) {
  return promisify(execFile)(program, commandArguments, {
    env: { ZOMARA_CONFIG: standIn.getAccountPath("oidc"), ZOMARA_TOKEN: token },
  });
}

async function signInFromTerminal(page: Page, standIn: StandIn, login: string) {
  const command = runAs(standIn, "", "sign-in", `--port=${CLI_PORT}`);
  onTestFinished(() => void command.child.kill());
  const [prompt] = (await once(command.child.stderr!, "data")) as [string];
  await page.goto(prompt.match(/http\S+/)![0]);
  await logIn(page, login);
  const token = (await command).stdout.trim();
  await expectText(page.locator("body"), "Return to the terminal.");
  return token;
}

async function proposePrice(page: Page, feeder: string) {
  await selectPage(page, "Settings");
  await page.getByLabel("Feeders, separated").fill(feeder);
  await page.getByLabel("Continuity price").fill("77");
  await clickButton(page, "Preview");
  await clickButton(page, "Apply");
  await page.getByLabel("Reason").fill("new contract");
  await clickButton(page, "Confirm");
  await expectNotice(page, "Awaiting approval: Change settings");
}

test("signs in with OpenID Connect through a failover and a provider's outage", async () => {
  const people = {
    "u-1": { preferred_username: "Ana María", groups: ["engineers", "approvers"] },
    "u-2": { preferred_username: "Ben", groups: ["approvers"] },
    "u-3": { preferred_username: "Cleo", groups: ["canteen"] },
  };
  const page = await openPage();
  const provider = await startIdentityProvider(people);
  const standIn = await startStandIn((directory) =>
    writeOidcDeployment(directory, provider.issuer, ["engineer", "approver", "viewer"]),
  );
  const redirectUris = [...standIn.urls, `http://127.0.0.1:${CLI_PORT}`].map(
    (url) => new URL(url).href,
  );
  provider.restart(redirectUris);
  const leader = await waitForLeader(standIn);
  const otherUrl = standIn.urls[(leader + 1) % standIn.urls.length]!;
  const [{ feeder }] = standIn.runCommand("table").items;
  const alert = page.getByRole("alert");

  // The coordinators' first fetches can have begun, and can time out, before the provider serves.
  const startSignIn = (url: string) =>
    fetch(`${url}/api/v1/sign-in`, { method: "POST", body: JSON.stringify({ redirect_uri: url }) });
  for (const url of standIn.urls)
    await expect.poll(async () => (await startSignIn(url)).status).toBe(200);

  await page.goto(standIn.urls[leader]!);
  await signInAs(page, "u-3");
  await expectText(alert, /Cleo has no role.*groups = \["canteen"\]/);
  await clickProvider(page);
  await page.getByLabel("Login").waitFor();
  await page.goto(`${redirectUris[leader]}?code=1&state=other`);
  await expectText(alert, "The response's state is not that of this sign-in.");

  // The coordinator that signed the session fails.
  await signInAs(page, "u-1");
  await page.getByRole("button", { name: "(engineer)" }).waitFor();
  await saveScreenshot(page, "sign-in");
  await clickButton(page, "Continue as Ana María (engineer)");
  await expectText(page.getByRole("banner"), /Ana María \(engineer\).*session ends in 10 min/s);
  standIn.signalCoordinator(leader, "SIGKILL");
  await proposePrice(page, feeder);

  // Neither another role nor another name lets her approve it. The provider has new keys.
  people["u-1"].preferred_username = "Ana Ruiz";
  provider.restart(redirectUris);
  await page.goto(`${otherUrl}#settings`);
  await signInAs(page, "u-1");
  await clickButton(page, "Continue as Ana Ruiz (approver)");
  await confirmCommand(page, "Approve");
  await expectNotice(page, "Another person must approve this proposal.");

  const token = await signInFromTerminal(await page.context().browser()!.newPage(), standIn, "u-2");
  const accessToken = await provider.requestAccessToken();
  expect(JSON.parse((await runAs(standIn, accessToken, "status", "--json")).stdout)).toMatchObject({
    account: "reporting",
    access: "viewer",
  });
  await expect(
    runAs(standIn, await provider.requestAccessToken("https://other.example"), "status"),
  ).rejects.toThrow(`The token's audience is "https://other.example"`);

  provider.pause();
  const [{ id }] = standIn.runCommand("proposals").proposals;
  await runAs(standIn, token, "proposals", "--approve", String(id));
  await expectText(getPanel(page, "Overrides"), `${feeder}\t77`);
  expect(standIn.runCommand("audit").items).toMatchObject([
    { operator: "Ana María", subject: "u-1", reason: "awaiting_approval" },
    { operator: "Ana Ruiz", subject: "u-1", reason: "own_proposal" },
    { operator: "Ben", subject: "u-2", accepted: true },
  ]);
  await clickButton(page, "Sign out");
  await clickProvider(page);
  await expectText(alert, /identity provider is unavailable.*Local accounts still work/);
  await signIn(page, otherUrl, standIn.token);
  await expectText(page.getByRole("banner"), "operator (operator)");
});
