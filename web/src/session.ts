import { type Context, createContext } from "preact";
import { useContext } from "preact/hooks";
import { ApiClient } from "./api/client";
import type { Grid, Status } from "./api/types";
import { addViewTime, type TimedStatus } from "./time";

export type Role = Status["access"];

export interface Session {
  client: ApiClient;
  account: string;
  role: Role;
  /** A Unix time, or infinity for a local account. */
  expiryS: number;
  grid: Grid;
  initialStatus: TimedStatus;
  /** The coordinators at the first sign-in since the page loaded. */
  initialCoordinatorUrls: string[];
}

let initialCoordinatorUrls: string[] | undefined;

export const SessionContext = createContext<Session | undefined>(undefined);
export const StatusContext = createContext<TimedStatus | undefined>(undefined);

/** The roles that may send the commands of a part of the page. */
export const CommandRolesContext = createContext<Role[]>(["operator"]);

export function useRequiredContext<Value>(context: Context<Value | undefined>) {
  const value = useContext(context);
  if (value === undefined) throw new Error("The context has no provider.");
  return value;
}

export const useSession = () => useRequiredContext(SessionContext);
export const useStatus = () => useRequiredContext(StatusContext);

/** Checks the token, and stores it and the coordinators' addresses until the browser tab closes. */
export async function openSession(token: string, expiryS?: number): Promise<Session> {
  const client = new ApiClient(location.origin, token, loadCoordinatorUrls());
  const initialStatus = addViewTime(await client.readStatus());
  const grid = await client.readJson<Grid>("/grid", { feeder_limit: 0 });
  if (token !== loadToken()) sessionStorage.setItem("expiry_s", String(expiryS ?? Infinity));
  sessionStorage.setItem("token", token);
  saveCoordinatorUrls(initialStatus.status.coordinator_urls);
  initialCoordinatorUrls ??= initialStatus.status.coordinator_urls;
  return {
    client,
    account: initialStatus.status.account,
    role: initialStatus.status.access,
    expiryS: Number(sessionStorage.getItem("expiry_s") ?? Infinity),
    grid,
    initialStatus,
    initialCoordinatorUrls,
  };
}

export function loadCoordinatorUrls() {
  return JSON.parse(sessionStorage.getItem("coordinator_urls") ?? "[]") as string[];
}

export function saveCoordinatorUrls(urls: string[]) {
  const text = JSON.stringify(urls);
  if (text !== sessionStorage.getItem("coordinator_urls"))
    sessionStorage.setItem("coordinator_urls", text);
}

export function loadToken() {
  return sessionStorage.getItem("token") ?? "";
}

export function clearToken() {
  const urls = loadCoordinatorUrls();
  sessionStorage.clear();
  saveCoordinatorUrls(urls);
}
