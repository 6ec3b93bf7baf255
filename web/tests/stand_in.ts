import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { expect, onTestFinished } from "vitest";
import type { Status } from "../src/api/types";
import { buildDirectory } from "./browser";

export const program = `${buildDirectory}/zomara`;
export const CLIENT_SECRET = "s3cret:+/%";
export const API_AUDIENCE = "https://zomara.example/api";

/** Returns an empty string for a process that has exited since it was listed. */
function readCommandLine(processId: string) {
  try {
    return readFileSync(`/proc/${processId}/cmdline`, "utf8");
  } catch {
    return "";
  }
}

function findChildProcess(parentId: number, argument: string) {
  const childIds = readdirSync(`/proc/${parentId}/task`).flatMap((thread) =>
    readFileSync(`/proc/${parentId}/task/${thread}/children`, "utf8").split(" ").filter(Boolean),
  );
  const childId = childIds.find((id) => readCommandLine(id).includes(argument));
  if (!childId) throw new Error(`Process ${parentId} has no child with argument ${argument}.`);
  return Number(childId);
}

/** Makes the small island the stand-in's grid, with its substation Bay renamed Baía. */
export function writeSmallIsland(stateDirectory: string) {
  const gridDirectory = `${stateDirectory}/grid`;
  cpSync(`${buildDirectory}/../examples/small-island`, gridDirectory, { recursive: true });
  for (const path of readdirSync(gridDirectory).map((name) => `${gridDirectory}/${name}`))
    writeFileSync(path, readFileSync(path, "utf8").replaceAll("Bay", "Baía"));
  writeDeployment(stateDirectory);
}

/** Makes the small island the stand-in's grid, with the 30 MW battery Storage armed for relief. */
export function writeBatteryIsland(stateDirectory: string) {
  const gridDirectory = `${stateDirectory}/grid`;
  cpSync(`${buildDirectory}/../examples/small-island`, gridDirectory, { recursive: true });
  const appendRow = (name: string, addedColumns: string[], cells: Record<string, string>) => {
    const [header, ...rows] = readFileSync(`${gridDirectory}/${name}`, "utf8").trim().split("\n");
    const columns = [...header!.split(","), ...addedColumns];
    const lines = [
      columns.join(),
      ...rows.map((row) => row + ",".repeat(addedColumns.length)),
      columns.map((column) => cells[column] ?? "").join(),
    ];
    writeFileSync(`${gridDirectory}/${name}`, lines.join("\n"));
  };
  const unit = "Storage";
  appendRow("units.csv", ["energy_mwh", "armed_for"], {
    ...{ unit, substation: "Bay", type: "battery", max_mw: "30", rating_mva: "33" },
    ...{ energy_mwh: "20", armed_for: "relief" },
  });
  appendRow("dispatch.csv", ["online"], {
    dispatch: "evening",
    unit,
    output_mw: "0",
    online: "true",
  });
  writeDeployment(stateDirectory);
}

/** Makes the stand-in's grid two areas of eight feeders, which the line Tie joins. */
export function writeTwoAreas(stateDirectory: string) {
  cpSync(`${buildDirectory}/../tests/data/two-areas`, `${stateDirectory}/grid`, {
    recursive: true,
  });
  writeDeployment(stateDirectory, 50);
}

/** Makes the small island the stand-in's grid, with one account for each of `roles`, named after it. */
export function writeAccounts(stateDirectory: string, roles: string[]) {
  cpSync(`${buildDirectory}/../examples/small-island`, `${stateDirectory}/grid`, {
    recursive: true,
  });
  writeDeployment(
    stateDirectory,
    60,
    roles.map((role) => `[[account]]\nname = "${role}"\nrole = "${role}"\n`).join(""),
  );
}

/** Makes the small island the stand-in's grid. At `issuer`, each role has a group of its name. */
export function writeOidcDeployment(stateDirectory: string, issuer: string, roles: string[]) {
  cpSync(`${buildDirectory}/../examples/small-island`, `${stateDirectory}/grid`, {
    recursive: true,
  });
  writeFileSync(`${stateDirectory}/grid/secret.txt`, `${CLIENT_SECRET}\n`);
  writeDeployment(
    stateDirectory,
    60,
    `[oidc]\nissuer = "${issuer}"\nclient_id = "zomara"\nclient_secret_file = "secret.txt"\n` +
      `api_audience = "${API_AUDIENCE}"\nsession_duration_s = 600\n` +
      roles.map((role) => `[[oidc.grant]]\nrole = "${role}"\nclaim_value = "${role}s"\n`).join(""),
  );
}

/** Makes the built-in grid the stand-in's, with alarms posted to `url`. */
export function writeWebhookDeployment(stateDirectory: string, url: string) {
  cpSync(`${buildDirectory}/../data/zomara`, `${stateDirectory}/grid`, { recursive: true });
  writeDeployment(stateDirectory, 50, `[webhook]\nurl = "${url}"\ntoken = "secret"\n`);
}

function writeDeployment(stateDirectory: string, nominalHz = 60, tables = "") {
  const gridDirectory = `${stateDirectory}/grid`;
  const servers = ["store", "coordinator", "concentrator"];
  const roles = JSON.stringify(["plant", "relay", ...servers, ...servers, ...servers]);
  const path = `${gridDirectory}/deployment.toml`;
  writeFileSync(
    path,
    `grid = "."\nfault_injection = true\n[system]\nnominal_hz = ${nominalHz}\n${tables}` +
      `[[host]]\nname = "local"\naddress = "127.0.0.1"\nfirst_port = 17400\nroles = ${roles}\n`,
  );
  execFileSync(program, ["init", path, "--output", `${stateDirectory}/zomara`]);
}

/** Runs `zomara up` with a temporary state directory until the current test ends. */
export async function startStandIn(writeFiles?: (stateDirectory: string) => void) {
  const directory = mkdtempSync(`${tmpdir()}/zomara-console-`);
  writeFiles?.(directory);
  const env = { ...process.env, XDG_STATE_HOME: directory, ZOMARA_CONFIG: undefined };
  // setpriv stops the cluster even if this process is killed.
  const supervisor = spawn("setpriv", ["--pdeathsig", "TERM", program, "up"], {
    env,
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exit = once(supervisor, "exit");
  onTestFinished(async () => {
    supervisor.kill();
    await exit;
    rmSync(directory, { recursive: true });
  });
  let output = "";
  supervisor.stdout.on("data", (data) => (output += data));
  await expect.poll(() => output, { timeout: 60_000 }).toMatch("Ctrl-C");

  return {
    urls: output.match(/Console: (.*)/)![1]!.split(" or "),
    token: output.match(/Operator token: (.*)/)![1]!,
    getAccountPath: (name: string) => `${directory}/zomara/client/${name}.toml`,
    runCommand: (...commandArguments: string[]) =>
      JSON.parse(execFileSync(program, [...commandArguments, "--json"], { env, encoding: "utf8" })),
    /** Fails every later write of the relay, as a full disk does. */
    fillRelayDisk: (index: number) =>
      execFileSync("prlimit", [
        "--fsize=0:",
        `--pid=${findChildProcess(supervisor.pid!, `relay-${index}.toml`)}`,
      ]),
    signalCoordinator: (index: number, signal: NodeJS.Signals) =>
      process.kill(findChildProcess(supervisor.pid!, `coordinator-${index}.toml`), signal),
  };
}

export type StandIn = Awaited<ReturnType<typeof startStandIn>>;

export const readStatus = (standIn: StandIn): Status => standIn.runCommand("status");

/**
 * Returns the leader's index once every coordinator has a table and names that leader. Each
 * coordinator polls the store by itself, and two commands can reach different coordinators.
 */
export async function waitForLeader({ urls, token }: StandIn) {
  let leaders: Status["leader"][] = [];
  const readLeader = async (url: string) => {
    const headers = { Authorization: `Bearer ${token}` };
    const status = (await (await fetch(`${url}/api/v1/status`, { headers })).json()) as Status;
    return status.table ? status.leader : null;
  };
  await expect
    .poll(async () => (leaders = await Promise.all(urls.map(readLeader))))
    .toSatisfy(() => leaders.every((leader) => leader !== null && leader === leaders[0]));
  return leaders[0]!;
}
