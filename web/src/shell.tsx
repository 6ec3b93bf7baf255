import type { FunctionComponent } from "preact";
import { useEffect, useMemo, useState } from "preact/hooks";
import { RequestError } from "./api/client";
import { AlarmsPage } from "./pages/alarms";
import { IncidentsPage } from "./pages/incidents";
import { IslandsPage } from "./pages/islands";
import { LogPage } from "./pages/log";
import { ManualShedPage } from "./pages/manual_shed";
import { OutagesPage } from "./pages/outages";
import { OverviewPage } from "./pages/overview";
import { RestorePage } from "./pages/restore";
import { RotatingOutageBanner, RotatingOutagePage } from "./pages/rotating_outage";
import { SettingsPage } from "./pages/settings";
import { ShadowPage } from "./pages/shadow";
import { TablePage } from "./pages/table";
import { WhatIfPage } from "./pages/what_if";
import { UnitsPage } from "./pages/units";
import { DataAge, StaleBanner } from "./panels/data_age";
import { IslandsBanner } from "./panels/islands";
import { SoundButton } from "./panels/sound";
import { ShadowBanner, Summary } from "./panels/summary";
import { usePoll } from "./polling";
import {
  CommandRolesContext,
  type Role,
  saveCoordinatorUrls,
  StatusContext,
  useSession,
  useStatus,
} from "./session";
import { addViewTime, type TimedStatus } from "./time";

const STATUS_PERIOD_MS = 200;
const EXPIRY_WARNING_S = 900;
const SETTINGS_PAGES = ["#settings", "#shadow", "#units"];
const OPERATOR_ROLES: Role[] = ["operator"];
const SETTINGS_ROLES: Role[] = ["operator", "engineer"];

const pages = new Map<string, [string, FunctionComponent<{ parameters: URLSearchParams }>]>([
  ["#overview", ["Overview", OverviewPage]],
  ["#alarms", ["Alarms", AlarmsPage]],
  ["#table", ["Table", TablePage]],
  ["#units", ["Units", UnitsPage]],
  ["#restore", ["Restore", RestorePage]],
  ["#islands", ["Islands", IslandsPage]],
  ["#shed", ["Manual shed", ManualShedPage]],
  ["#what-if", ["What if", WhatIfPage]],
  ["#rotating-outage", ["Rotation", RotatingOutagePage]],
  ["#settings", ["Settings", SettingsPage]],
  ["#shadow", ["Shadow", ShadowPage]],
  ["#log", ["Log", LogPage]],
  ["#outages", ["Outages", OutagesPage]],
  ["#incidents", ["Incidents", IncidentsPage]],
]);

/** Selects the page from a URL fragment such as "#table?search=North". */
function useRoute() {
  const [fragment, setFragment] = useState(location.hash);
  useEffect(() => {
    const updateFragment = () => setFragment(location.hash);
    updateFragment();
    addEventListener("hashchange", updateFragment);
    return () => removeEventListener("hashchange", updateFragment);
  }, []);
  // Preact skips an unchanged element, so a new status does not render the whole page.
  return useMemo(() => {
    const [requestedPath = "", query] = fragment.split("?");
    const path = pages.has(requestedPath) ? requestedPath : "#overview";
    const [, Page] = pages.get(path)!;
    return { path, page: <Page key={fragment} parameters={new URLSearchParams(query)} /> };
  }, [fragment]);
}

/** The page's Content-Security-Policy permits only the coordinators of the time when it loaded. */
function ReloadBanner() {
  const initialUrls = useSession().initialCoordinatorUrls;
  const addedUrls = useStatus().status.coordinator_urls.filter((url) => !initialUrls.includes(url));
  if (addedUrls.length === 0) return null;
  return (
    <div class="reload-banner advisory">
      The coordinators have changed. Reload this page so that it can fail over to{" "}
      {addedUrls.join(", ")}.
    </div>
  );
}

/** A console that has signed out sounds no alarm. */
function ExpiryBanner() {
  const remainingS = useSession().expiryS - useStatus().status.time_s;
  if (remainingS > EXPIRY_WARNING_S) return null;
  return (
    <div class="reload-banner warning">
      This session ends in {Math.max(0, Math.ceil(remainingS / 60))} min. Sign out and sign in
      again.
    </div>
  );
}

export function Shell({ onSignOut }: { onSignOut: (cause?: string) => void }) {
  const { client, account, initialStatus } = useSession();
  const route = useRoute();
  const { data = initialStatus, error } = usePoll<TimedStatus>(
    async (previous = initialStatus) => addViewTime(await client.readStatus(), previous),
    { periodMs: STATUS_PERIOD_MS },
  );
  useEffect(() => {
    if (error instanceof RequestError && error.status === 401) onSignOut(error.message);
  }, [error, onSignOut]);
  useEffect(() => saveCoordinatorUrls(data.status.coordinator_urls), [data]);

  return (
    <StatusContext.Provider value={data}>
      <header class="top">
        <div class="toolbar">
          <h1>Zomara</h1>
          <DataAge />
          <SoundButton />
          <span class="user muted">
            {account} ({data.status.access})
          </span>
          <button onClick={() => onSignOut()}>Sign out</button>
        </div>
        <nav>
          {[...pages].map(([path, [title]]) => (
            <a key={path} href={path} aria-current={path === route.path ? "page" : undefined}>
              {title}
            </a>
          ))}
        </nav>
        <StaleBanner error={error} />
        <ReloadBanner />
        <ExpiryBanner />
        <ShadowBanner />
        <IslandsBanner />
        <RotatingOutageBanner />
        <Summary />
      </header>
      <CommandRolesContext.Provider
        value={SETTINGS_PAGES.includes(route.path) ? SETTINGS_ROLES : OPERATOR_ROLES}
      >
        {route.page}
      </CommandRolesContext.Provider>
    </StatusContext.Provider>
  );
}
