import { useState } from "preact/hooks";
import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import type { Column } from "../components/data_table";
import { NumberField, readSubmission, SelectField, TextField } from "../components/form";
import { PagedPanel } from "../components/paged_panel";
import { Panel } from "../components/panel";
import { formatTime, formatTimeOfDay } from "../format";
import { SettingsPreviewPanel } from "../panels/settings_preview";
import { useResource } from "../polling";
import { describeRotation, parseChange, type SettingsChange } from "../settings_change";

const columns: Column<Schemas["FeederSettings"]>[] = [
  { title: "Feeder", renderCell: (row) => row.feeder },
  { title: "Price", isNumeric: true, renderCell: (row) => row.continuity_price ?? "default" },
  { title: "Protected", renderCell: (row) => (row.is_protected ? "yes" : "no") },
  {
    title: "Inhibited until (UTC)",
    width: "13em",
    renderCell: (row) => formatTime(row.inhibited_until_s),
  },
];

/** An edit discards the preview, so that Apply always sends what the form shows. */
function SettingsForm({
  feeders,
  onPreview,
}: {
  feeders: string;
  onPreview: (change?: SettingsChange) => void;
}) {
  return (
    <form
      class="fields"
      onInput={() => onPreview(undefined)}
      onSubmit={(event) => onPreview(parseChange(readSubmission(event)))}
    >
      <fieldset class="fields">
        <legend>Named feeders</legend>
        <TextField label="Feeders, separated by commas" name="feeders" defaultValue={feeders} />
        <NumberField label="Continuity price" name="price" />
        <SelectField
          label="Protection"
          name="protection"
          options={[
            ["", "unchanged"],
            ["protect", "protect"],
            ["unprotect", "unprotect"],
          ]}
        />
        <NumberField label="Inhibit in minutes (0 removes it)" name="inhibit_minutes" />
      </fieldset>
      <fieldset class="fields">
        <legend>Whole system</legend>
        <SelectField
          label="Order within each price"
          name="rotation"
          options={[
            ["", "unchanged"],
            ["rotate", "rotate once"],
          ]}
        />
        <NumberField label="Rotation period in hours (0 ends it)" name="rotation_hours" />
        <NumberField label="Reserve credit (0 to 1)" name="reserve_credit" max={1} />
      </fieldset>
      <div class="controls">
        <button class="primary">Preview</button>
        <span class="muted">An empty field changes nothing.</span>
      </div>
    </form>
  );
}

function CurrentSettings({ settings }: { settings: Schemas["Settings"] }) {
  return (
    <p>
      Revision {settings.revision}. {describeRotation(settings.rotation_period_s)} Reserve credit{" "}
      {settings.reserve_credit}.{" "}
      {settings.activation_s !== null && (
        <Badge severity="advisory">New order at {formatTimeOfDay(settings.activation_s)} UTC</Badge>
      )}
    </p>
  );
}

export function SettingsPage({ parameters }: { parameters: URLSearchParams }) {
  const poll = useResource<Schemas["Settings"]>("/settings", { limit: 0 });
  const [change, setChange] = useState<SettingsChange>();
  return (
    <main class="settings">
      <Panel title="Settings" poll={poll}>
        {poll.data && <CurrentSettings settings={poll.data} />}
        <SettingsForm feeders={parameters.get("feeders") ?? ""} onPreview={setChange} />
      </Panel>
      {change ? (
        <SettingsPreviewPanel
          key={JSON.stringify(change)}
          change={change}
          onApplied={() => setChange(undefined)}
        />
      ) : (
        <Panel title="Preview">
          <p class="empty">
            Preview a change to see its effect on ranks and coverage, and to apply it.
          </p>
        </Panel>
      )}
      <PagedPanel
        title="Overrides"
        path="/settings"
        columns={columns}
        getKey={(row) => row.feeder}
        emptyText="Every feeder has the settings of the grid files."
      />
    </main>
  );
}
