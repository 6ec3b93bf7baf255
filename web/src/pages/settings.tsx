import { useState } from "preact/hooks";
import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import { BlockState } from "../components/block_state";
import type { Column } from "../components/data_table";
import {
  CommandButton,
  Form,
  makeUnchangedCheck,
  NumberField,
  SelectField,
  FeedersField,
} from "../components/form";
import { PagedPanel } from "../components/paged_panel";
import { Panel } from "../components/panel";
import { formatTimeOfDay } from "../format";
import { LinesPanel } from "../panels/lines";
import { ProposalsPanel } from "../panels/proposals";
import { SettingsPreviewPanel } from "../panels/settings_preview";
import { useResource } from "../polling";
import {
  describeChange,
  describeRotation,
  numberFields,
  parseChange,
  type SettingsChange,
} from "../settings_change";
import { ZONE_LABEL } from "../time_zone";

function PriceResetButton({ feeder }: { feeder: string }) {
  const body = { feeders: [feeder], should_reset_price: true };
  const title = `Remove the price override of ${feeder}`;
  return (
    <CommandButton
      label="Reset price"
      command={{ path: "/settings", body, title, confirmation: describeChange(body) }}
    />
  );
}

const columns: Column<Schemas["FeederSettings"]>[] = [
  { title: "Feeder", width: "14%", renderCell: (row) => row.feeder },
  {
    title: "Price",
    isNumeric: true,
    width: "7.5em",
    renderCell: (row) => row.continuity_price ?? "default",
  },
  { title: "In force", isNumeric: true, width: "7.5em", renderCell: (row) => row.active_price },
  {
    title: "Restriction",
    renderCell: (row) =>
      row.block_state === "none" && row.continuity_price === null ? (
        "ended"
      ) : (
        <BlockState row={row} />
      ),
  },
  {
    title: "",
    width: "8.5em",
    renderCell: (row) => row.continuity_price !== null && <PriceResetButton feeder={row.feeder} />,
  },
];

interface Draft {
  change: SettingsChange;
  form: HTMLFormElement;
  isUnchanged: () => boolean;
}

/** An edit discards the preview, so that Apply always sends what the form shows. */
function SettingsForm({
  feeders,
  onPreview,
}: {
  feeders: string;
  onPreview: (draft?: Draft) => void;
}) {
  return (
    <Form
      onEdit={() => onPreview(undefined)}
      onSubmit={(values, form) =>
        onPreview({ change: parseChange(values), form, isUnchanged: makeUnchangedCheck(form) })
      }
    >
      <fieldset class="fields">
        <legend>Named feeders</legend>
        <FeedersField defaultValue={feeders} />
        <NumberField field={numberFields.price} />
        <SelectField
          label="Protection"
          name="protection"
          options={[
            ["", "unchanged"],
            ["protect", "protect"],
            ["unprotect", "unprotect"],
          ]}
        />
        <NumberField field={numberFields.inhibit} />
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
        <NumberField field={numberFields.rotationPeriod} />
        <NumberField field={numberFields.reserveCredit} />
      </fieldset>
      <div class="controls">
        <button class="primary">Preview</button>
        <span class="muted">An empty field changes nothing.</span>
      </div>
    </Form>
  );
}

function CurrentSettings({ settings }: { settings: Schemas["Settings"] }) {
  return (
    <p>
      Revision {settings.revision}. {describeRotation(settings.rotation_period_s)} Reserve credit{" "}
      {settings.reserve_credit}.{" "}
      {settings.activation_s !== null && (
        <Badge severity="advisory">
          New order at {formatTimeOfDay(settings.activation_s)} {ZONE_LABEL}
        </Badge>
      )}
    </p>
  );
}

export function SettingsPage({ parameters }: { parameters: URLSearchParams }) {
  const poll = useResource<Schemas["Settings"]>("/settings", { limit: 0 });
  const [draft, setDraft] = useState<Draft>();
  return (
    <main class="settings">
      <Panel title="Settings" poll={poll}>
        {poll.data && <CurrentSettings settings={poll.data} />}
        <SettingsForm feeders={parameters.get("feeders") ?? ""} onPreview={setDraft} />
      </Panel>
      {draft ? (
        <SettingsPreviewPanel
          key={JSON.stringify(draft.change)}
          change={draft.change}
          hasPendingOrder={poll.data?.activation_s != null}
          onApplied={() => draft.isUnchanged() && draft.form.reset()}
        />
      ) : (
        <ProposalsPanel />
      )}
      <PagedPanel
        title="Overrides"
        path="/settings"
        columns={columns}
        getKey={(row) => row.feeder}
        emptyText="Every feeder has the settings of the grid files."
      />
      <LinesPanel />{" "}
    </main>
  );
}
