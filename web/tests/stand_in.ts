import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { expect, onTestFinished } from "vitest";
import { buildDirectory } from "./browser";

const program = `${buildDirectory}/zomara`;

function findChildProcess(parentId: number, argument: string) {
  const childIds = readdirSync(`/proc/${parentId}/task`).flatMap((thread) =>
    readFileSync(`/proc/${parentId}/task/${thread}/children`, "utf8").split(" ").filter(Boolean),
  );
  const childId = childIds.find((id) =>
    readFileSync(`/proc/${id}/cmdline`, "utf8").includes(argument),
  );
  if (!childId) throw new Error(`Process ${parentId} has no child with argument ${argument}.`);
  return Number(childId);
}

/** Runs `zomara up` with a temporary state directory until the current test ends. */
export async function startStandIn() {
  const directory = mkdtempSync(`${tmpdir()}/zomara-console-`);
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
    runCommand: (...commandArguments: string[]) =>
      JSON.parse(execFileSync(program, [...commandArguments, "--json"], { env, encoding: "utf8" })),
    signalCoordinator: (index: number, signal: NodeJS.Signals) =>
      process.kill(findChildProcess(supervisor.pid!, `coordinator-${index}.toml`), signal),
  };
}

export type StandIn = Awaited<ReturnType<typeof startStandIn>>;
