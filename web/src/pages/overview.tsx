import { AlarmsPanel } from "../panels/alarms";
import { CoveragePanel } from "../panels/coverage";
import { FrequencyPanel } from "../panels/frequency";
import { MapPanel } from "../panels/map";

export function OverviewPage() {
  return (
    <main class="overview">
      <FrequencyPanel />
      <AlarmsPanel />
      <MapPanel />
      <CoveragePanel />
    </main>
  );
}
