import { useState } from "preact/hooks";
import type { Schemas } from "../api/types";
import type { Command } from "../commands";
import { Badge } from "../components/badge";
import type { Column } from "../components/data_table";
import { CommandButton, CommandForm, FeedersField, SelectField } from "../components/form";
import { PagedPanel } from "../components/paged_panel";
import { Panel } from "../components/panel";
import { type FormValues, parseFeeders } from "../form_values";
import { formatCount, formatNames, formatNumber, formatReason, formatTime } from "../format";
import { useResource } from "../polling";
import { ZONE_LABEL } from "../time_zone";

const FEEDER_LIMIT = 10;

/** Without `feeders`, it applies to the whole fleet. */
function makeShadowCommand(isShadowed: boolean, feeders?: string[]): Command {
  const subject = feeders ? formatNames(feeders) : "every feeder";
  return {
    path: "/shadow",
    body: { is_shadowed: isShadowed, ...(feeders ? { feeders } : { is_whole_fleet: true }) },
    title: isShadowed ? `Put ${subject} in shadow mode` : `Arm ${subject}`,
    confirmation: isShadowed
      ? "Within 35 s, this load stops protecting the grid: its trips are only recorded."
      : "Within 35 s, a loss of generation can open these breakers and disconnect customers.",
  };
}

const feederColumns: Column<Schemas["TableRow"]>[] = [
  { title: "Rank", isNumeric: true, renderCell: (row) => row.rank },
  { title: "Feeder", renderCell: (row) => row.feeder },
  { title: "Substation", renderCell: (row) => row.substation },
  { title: "Load MW", isNumeric: true, renderCell: (row) => formatNumber(row.load_mw, 2) },
  {
    title: "",
    renderCell: (row) => (
      <CommandButton label="Arm" command={makeShadowCommand(false, [row.feeder])} />
    ),
  },
];

const tripColumns: Column<Schemas["ShadowTrip"]>[] = [
  {
    title: `Decided (${ZONE_LABEL})`,
    width: "15em",
    renderCell: (row) => formatTime(row.decided_s, "ms"),
  },
  { title: "Feeder", renderCell: (row) => row.feeder },
  { title: "Load MW", isNumeric: true, renderCell: (row) => formatNumber(row.load_mw, 2) },
  { title: "Reason", width: "55%", renderCell: formatReason },
];

function ShadowForm() {
  const [scope, setScope] = useState("feeders");
  const makeCommand = (values: FormValues) => ({
    ...makeShadowCommand(
      values.mode === "shadow",
      values.scope === "all" ? undefined : parseFeeders(values),
    ),
    onAccepted: () => setScope("feeders"),
  });
  return (
    <CommandForm submitLabel="Change mode" makeCommand={makeCommand}>
      <SelectField
        label="New mode"
        name="mode"
        isRequired
        options={[
          ["", "Select"],
          ["armed", "armed"],
          ["shadow", "shadow"],
        ]}
      />
      <SelectField
        label="Scope"
        name="scope"
        options={[
          ["feeders", "Named feeders"],
          ["all", "Every feeder"],
        ]}
        onSelect={setScope}
      />
      {scope === "feeders" && <FeedersField />}
    </CommandForm>
  );
}

function PendingChange({ label, names, count }: { label: string; names: string[]; count: number }) {
  return count > 0 ? (
    <Badge severity="advisory">
      {label}: {formatNames(names, count)}
    </Badge>
  ) : null;
}

export function ShadowPage() {
  const poll = useResource<Schemas["ShadowMode"]>("/shadow", { feeder_limit: FEEDER_LIMIT });
  const mode = poll.data;
  return (
    <main class="shadow">
      <Panel title="Shadow mode" poll={poll}>
        {mode && (
          <p>
            In shadow mode: {formatCount(mode.feeder_count, "feeder")}. Their relays record each
            trip, and open no breaker.{" "}
            <PendingChange
              label="Shadow mode pending"
              names={mode.entering_feeders}
              count={mode.entering_feeder_count}
            />{" "}
            <PendingChange
              label="Arming pending"
              names={mode.leaving_feeders}
              count={mode.leaving_feeder_count}
            />
          </p>
        )}
        <ShadowForm />
      </Panel>
      <PagedPanel
        title="Shadowed feeders"
        path="/table"
        query={{ is_shadowed: "true" }}
        columns={feederColumns}
        getKey={(row) => row.feeder}
        emptyText="No feeder is in shadow mode."
      />
      <PagedPanel
        title="Suppressed trips"
        path="/shadow/trips"
        query={{ order: "newest" }}
        columns={tripColumns}
        getKey={(row) => `${row.feeder}/${row.decided_s}`}
        emptyText="No trip has been suppressed."
      />
    </main>
  );
}
