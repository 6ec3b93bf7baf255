import { useState } from "preact/hooks";
import type { Schemas } from "../api/types";
import type { Command } from "../commands";
import { Badge } from "../components/badge";
import type { Column } from "../components/data_table";
import {
  CommandForm,
  type FormValues,
  NumberField,
  SelectField,
  TextField,
} from "../components/form";
import { NameList } from "../components/name_list";
import { PagedPanel } from "../components/paged_panel";
import { Panel } from "../components/panel";
import { formatCount, formatIdentifier, formatNumber, parseNames } from "../format";
import { FieldChecksPanel } from "../panels/field_checks";
import { ProgramProgress } from "../panels/program";
import { TagsPanel } from "../panels/tags";
import { useResource } from "../polling";

type Interlock = Schemas["Interlock"];

const interlockTexts: Record<Interlock["name"], { title: string; action: string }> = {
  frequency_steady: { title: "Frequency steady", action: "Wait." },
  log_complete: {
    title: "Event log complete",
    action: "Repair the link, or record a field check.",
  },
  telemetry_fresh: { title: "Unit telemetry fresh", action: "Repair the telemetry." },
  headroom: { title: "Generation headroom", action: "Start a unit." },
  tags_intact: { title: "Tags intact", action: "Enter the tags and acknowledge the alarm." },
};

const columns: Column<Schemas["OpenFeeder"]>[] = [
  { title: "Feeder", renderCell: (row) => row.feeder },
  { title: "Substation", renderCell: (row) => row.substation },
  { title: "Tariff", width: "19%", renderCell: (row) => row.tariff },
  { title: "Customers", isNumeric: true, renderCell: (row) => formatCount(row.customer_count) },
  { title: "MW", isNumeric: true, width: "9%", renderCell: (row) => formatNumber(row.load_mw, 2) },
  { title: "Cause", renderCell: (row) => row.cause },
  {
    title: "Stays open",
    width: "11em",
    renderCell: (row) =>
      row.exclusion !== "none" && (
        <Badge severity="warning">{formatIdentifier(row.exclusion)}</Badge>
      ),
  },
];

function InterlockItem({
  interlock,
  state,
}: {
  interlock: Interlock;
  state: Schemas["RestoreState"];
}) {
  const { title, action } = interlockTexts[interlock.name];
  const isBlocking = !interlock.is_satisfied;
  return (
    <li aria-label={title}>
      <Badge severity={isBlocking && "warning"}>{isBlocking ? "Blocking" : "✓ Met"}</Badge>
      <div>
        <strong>{title}.</strong> {interlock.message} {isBlocking && <em>{action}</em>}
        {isBlocking && interlock.name === "frequency_steady" && (
          <progress value={state.steady_duration_s} max={state.required_steady_duration_s} />
        )}
        <NameList names={interlock.feeders} />
      </div>
    </li>
  );
}

function makeRestoreCommand(values: FormValues): Command {
  const command = {
    path: "/restore",
    confirmation: "This closes breakers in steps, highest price first. Tagged feeders stay open.",
  };
  if (values.scope === "all") return { ...command, title: "Restore all shed feeders" };
  if (values.scope === "mw")
    return { ...command, title: `Restore up to ${values.mw} MW`, body: { mw: Number(values.mw) } };
  const feeders = parseNames(values.feeders ?? "");
  return { ...command, title: `Restore ${feeders.join(", ")}`, body: { feeders } };
}

/** Stays enabled while an interlock blocks: the leader decides, and audits its refusal. */
function RestoreForm() {
  const [scope, setScope] = useState("all");
  return (
    <CommandForm submitLabel="Restore" makeCommand={makeRestoreCommand}>
      <SelectField
        label="Scope"
        name="scope"
        options={[
          ["all", "All shed feeders"],
          ["mw", "An amount"],
          ["feeders", "Named feeders"],
        ]}
        onSelect={setScope}
      />
      {scope === "mw" && <NumberField label="Maximum MW" name="mw" required />}
      {scope === "feeders" && (
        <TextField label="Feeders, separated by commas" name="feeders" required />
      )}
    </CommandForm>
  );
}

function RestoreSteps() {
  const poll = useResource<Schemas["RestoreState"]>("/restore", { limit: 0 });
  const state = poll.data;
  return (
    <div class="steps">
      <Panel title="1. Check the interlocks" poll={poll}>
        <ul class="items">
          {state?.interlocks.map((interlock) => (
            <InterlockItem key={interlock.name} interlock={interlock} state={state} />
          ))}
        </ul>
      </Panel>
      <PagedPanel
        title="2. Review the open feeders"
        path="/restore"
        columns={columns}
        getKey={(row) => row.feeder}
        emptyText="No feeder is open."
      />
      <Panel title="3. Restore" poll={poll}>
        <RestoreForm />
        <ProgramProgress name="Restore" program={state?.restore} />
      </Panel>
    </div>
  );
}

export function RestorePage() {
  return (
    <main class="restore">
      <RestoreSteps />
      <TagsPanel />
      <FieldChecksPanel />
    </main>
  );
}
