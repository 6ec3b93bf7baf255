import type { Route } from "playwright-core";
import type { Status } from "../src/api/types";
import { buildDirectory, openPage, signIn } from "./browser";
import { makeArray, makeCoverage, makeFleet, makeGrid, makeTable } from "./mock_grid";

/** Playwright intercepts every request, so nothing listens at these addresses. */
const urls = makeArray(3, (index) => `https://coordinator-${index}.test`);

/** Years from the browser's wall clock, which the console must ignore. */
export const START_TIME_S = 1.2e9;

const getGridTime = () => START_TIME_S + performance.now() / 1000;

type Condition = "healthy" | "crashed" | "paused" | "isolated" | "partitioned";

/** Three coordinators that serve the built console. Coordinator 1 is the leader. */
export class MockCluster {
  conditions: Condition[] = ["healthy", "healthy", "healthy"];
  viewAgeS = 0.1;
  fleet: Partial<Status["fleet"]> = {};
  status: Partial<Status> = {};
  shouldDropCommandResponses = false;
  shouldForbidCommands = false;
  commandOutcome: object = { accepted: true, message: "Committed.", feeders: [] };
  readonly unavailablePaths = new Set<string>();
  /** Response bodies by path, which take precedence over the generated ones. */
  readonly responses = new Map<string, object>();
  readonly commands: Record<string, unknown>[] = [];
  readonly grid;
  private readonly table;

  constructor(feederCount: number) {
    this.grid = makeGrid(feederCount);
    this.table = makeTable(this.grid);
  }

  handleRequest(route: Route) {
    const request = route.request();
    const url = new URL(request.url());
    const index = urls.indexOf(url.origin);
    if (index < 0) throw new Error(`The console requested ${url}, which is not a coordinator.`);
    if (this.conditions[index] === "paused") return;
    if (this.conditions[index] === "crashed") return route.abort();
    const path = url.pathname.replace("/api/v1", "");
    if (path === url.pathname)
      return route.fulfill({
        path: `${buildDirectory}/src/coordinator/console/web/dist${path === "/" ? "/index.html" : path}`,
      });

    const sendError = (status: number, reason: string) =>
      route.fulfill({ status, json: { reason, message: reason } });
    const access = request.headers().authorization?.replace("Bearer ", "");
    if (access !== "operator" && access !== "viewer") return sendError(401, "unauthorized");
    if (this.unavailablePaths.has(path)) return sendError(503, "not_synchronized");
    if (path === "/status") return route.fulfill({ json: this.makeStatus(index, access) });
    if (request.method() === "GET" || path === "/settings/preview") {
      return route.fulfill({
        json: this.responses.get(path) ?? this.makeResponse(path, url.searchParams),
      });
    }
    if (this.shouldForbidCommands) return sendError(403, "forbidden");
    if (index !== 1) return sendError(503, "not_leader");
    this.commands.push({ path, ...request.postDataJSON() });
    if (this.shouldDropCommandResponses) return route.abort();
    return route.fulfill({ json: this.commandOutcome });
  }

  private makeStatus(coordinator: number, access: Status["access"]): Status {
    const timeS = getGridTime();
    const fleet = { ...makeFleet(this.table.length), ...this.fleet };
    const isPartitioned = this.conditions[coordinator] === "partitioned";
    if (isPartitioned) fleet.unknown_count = 1;
    return {
      time_s: timeS,
      as_of_s: this.conditions[coordinator] === "isolated" ? null : timeS - this.viewAgeS,
      access,
      account: "Ana",
      coordinator,
      coordinator_urls: urls,
      leader: 1,
      term: 1,
      is_synchronized: !isPartitioned,
      storage_error: null,
      frequency_hz: 60,
      frequency_state: "steady",
      steady_duration_s: 100,
      island_count: 1,
      fleet,
      table: {
        version: 7,
        measured_s: timeS - 1,
        committed_s: timeS - 0.5,
        armed_count: fleet.armed_count,
        silent_count: 0,
        shadowed_mw: 0,
        load_mw: fleet.connected_mw,
        sheddable_mw: fleet.connected_mw,
        kinetic_energy_mw_s: 4000,
        inertia_factor: 1,
      },
      log_entry_count: 0,
      is_log_complete: true,
      is_restoring: false,
      is_shedding: false,
      audible_alarm_s: null,
      rotating_outage_status: "none",
      alarm_count: 0,
      unacknowledged_alarm_count: 0,
      cleared_alarm_count: 0,
      ...this.status,
    };
  }

  private makeResponse(path: string, query: URLSearchParams) {
    const { grid } = this;
    const emptyPage = { total_count: 0, items: [] };
    switch (path) {
      case "/grid":
        return grid;
      case "/table":
        return this.makeTablePage(query);
      case "/frequency":
        return makeTrace(Number(query.get("since_s")));
      case "/buses":
        return {
          items: grid.buses.map(({ name }) => ({
            bus: name,
            fleet: makeFleet(grid.feeders.length / grid.buses.length),
          })),
        };
      case "/coverage":
        return { measured_s: getGridTime() - 1, items: makeCoverage(grid) };
      case "/restore":
        return { ...emptyPage, interlocks: [], unconfirmed_feeders: [] };
      case "/proposals":
        return { proposals: [] };
      case "/field-checks":
        return { items: [], unreachable_substations: ["Bay 0-0"] };
      case "/shadow":
        return { feeder_count: 0 };
      case "/shed/preview":
        return this.makeShedPreview(Number(query.get("mw")));
      case "/settings":
        return {
          ...emptyPage,
          revision: 0,
          activation_s: null,
          rotation_period_s: 0,
          reserve_credit: 0,
        };
      case "/settings/preview":
        return {
          is_acceptable: true,
          message: "Previewed.",
          rank_changes: [],
          coverage: makeCoverage(grid),
        };
      default:
        return emptyPage;
    }
  }

  private makeShedPreview(mw: number) {
    const tariff = { tariff: "rural", feeder_count: 2, load_mw: mw, customer_count: 100 * mw };
    return {
      is_acceptable: true,
      shed_mw: mw,
      connected_mw: 800,
      customer_count: tariff.customer_count,
      tariffs: [tariff],
      uncovered_units: [],
      total_count: 2,
      items: this.table.slice(0, 2),
    };
  }

  private makeTablePage(query: URLSearchParams) {
    const search = query.get("search") ?? "";
    const rows = this.table.filter(
      (row) => row.feeder.includes(search) || row.substation.includes(search),
    );
    const offset = Number(query.get("offset"));
    const items = rows.slice(offset, offset + Number(query.get("limit") ?? 100));
    // Every row changes in every response.
    return {
      total_count: rows.length,
      items: items.map((row) => ({ ...row, table_age_s: getGridTime() % 1.3 })),
    };
  }
}

function makeTrace(sinceS: number) {
  const periodS = 0.02;
  const firstS = Math.max(sinceS, getGridTime() - 120);
  const sampleCount = Math.floor((getGridTime() - firstS) / periodS);
  return {
    first_sample_s: firstS,
    sample_period_s: periodS,
    mean_hz: makeArray(sampleCount, (index) => 60 + 0.02 * Math.sin(firstS + index * periodS)),
  };
}

/** The valid tokens are "operator" and "viewer". */
export async function openMockedConsole({ token = "operator", feederCount = 400 } = {}) {
  const cluster = new MockCluster(feederCount);
  // Playwright cannot intercept the requests of a service worker.
  const page = await openPage({ serviceWorkers: "block" });
  await page.route("**", (route) => cluster.handleRequest(route));
  await signIn(page, urls[0]!, token);
  return { cluster, page };
}
