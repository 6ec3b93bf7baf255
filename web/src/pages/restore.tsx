import { useState } from "preact/hooks";
import type { Query } from "../api/client";
import type { Schemas } from "../api/types";
import type { Command } from "../commands";
import { Badge } from "../components/badge";
import type { Column } from "../components/data_table";
import { CommandForm, NumberField, SelectField, FeedersField } from "../components/form";
import { NameList } from "../components/name_list";
import { OffSince } from "../components/off_since";
import { PagedPanel } from "../components/paged_panel";
import { Panel } from "../components/panel";
import {
  type FormValues,
  makeAmountField,
  parseFeeders,
  parseRequiredNumber,
} from "../form_values";
import { formatCount, formatIdentifier, formatNames, formatNumber } from "../format";
import { FieldChecksPanel } from "../panels/field_checks";
import { ProgramProgress } from "../panels/program";
import { TagsPanel } from "../panels/tags";
import { type Poll, useResource } from "../polling";
import { useStatus } from "../session";

type Interlock = Schemas["Interlock"];

const amountField = makeAmountField("Maximum");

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
  {
    title: "Tariff",
    width: "19%",
    renderCell: (row) => (row.is_protected ? "protected, " : "") + row.tariff,
  },
  { title: "Customers", isNumeric: true, renderCell: (row) => formatCount(row.customer_count) },
  { title: "MW", isNumeric: true, width: "9%", renderCell: (row) => formatNumber(row.load_mw, 2) },
  { title: "Cause", renderCell: (row) => row.cause },
  { title: "Off since", width: "6em", renderCell: (row) => <OffSince timeS={row.off_since_s} /> },
  {
    title: "Stays open",
    width: "10.5em",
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
        {interlock.substations.length > 0 && (
          <div>
            <strong>Field check needed at {formatNames(interlock.substations)}.</strong>
          </div>
        )}
        <NameList names={interlock.feeders} totalCount={interlock.feeder_count} />
      </div>
    </li>
  );
}

/** While the grid is divided, a command covers only `island`, whose interlocks the page shows. */
function makeRestoreCommand(values: FormValues, island?: string): Command {
  const area = island === undefined ? "" : ` in island ${island}`;
  const command = {
    path: "/restore",
    confirmation:
      "This closes breakers in steps: protected feeders first, then the highest price. Tagged feeders stay open.",
  };
  if (values.scope === "all")
    return {
      ...command,
      title: `Restore all shed feeders${area}`,
      body: island === undefined ? undefined : { island },
    };
  if (values.scope === "mw") {
    const mw = parseRequiredNumber(values, amountField);
    return { ...command, title: `Restore up to ${mw} MW${area}`, body: { mw, island } };
  }
  const feeders = parseFeeders(values);
  return { ...command, title: `Restore ${feeders.join(", ")}`, body: { feeders } };
}

/** Stays enabled while an interlock blocks: the leader decides, and audits its refusal. */
function RestoreForm({ island }: { island?: string }) {
  const [scope, setScope] = useState("all");
  return (
    <CommandForm
      submitLabel="Restore"
      makeCommand={(values) => ({
        ...makeRestoreCommand(values, island),
        onAccepted: () => setScope("all"),
      })}
    >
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
      {scope === "mw" && <NumberField field={amountField} />}
      {scope === "feeders" && <FeedersField />}
    </CommandForm>
  );
}

/** A completed restore leaves feeders open if they are excluded or no relay reads them. */
function RemainingLoad() {
  const { fleet } = useStatus().status;
  const openCount = fleet.open_count + fleet.last_known_open_count;
  if (openCount === 0) return null;
  return (
    <Badge severity="warning">
      Still open: {formatCount(openCount, "feeder")}, {formatNumber(fleet.shed_mw, 1, "MW")},{" "}
      {formatCount(fleet.shed_customer_count, "customer")}
      {fleet.last_known_open_count > 0 &&
        ` (${formatCount(fleet.last_known_open_count, "feeder")} last known)`}
    </Badge>
  );
}

function IslandSelector({ island }: { island: string }) {
  const islands = useResource<Schemas["IslandPage"]>("/islands").data?.items ?? [];
  const names = new Set([
    ...islands.filter((row) => !row.is_dead).map((row) => row.island),
    island,
  ]);
  return (
    <SelectField
      label="Island"
      value={island}
      options={[...names].map((name) => [name, name])}
      onSelect={(name) => (location.hash = `#restore?${new URLSearchParams({ island: name })}`)}
    />
  );
}

function RestoreSteps({ poll, query }: { poll: Poll<Schemas["RestoreState"]>; query: Query }) {
  const state = poll.data;
  return (
    <div class="steps">
      <Panel
        title="1. Check the interlocks"
        poll={poll}
        controls={state?.island && <IslandSelector island={state.island} />}
      >
        <ul class="items">
          {state?.interlocks.map((interlock) => (
            <InterlockItem key={interlock.name} interlock={interlock} state={state} />
          ))}
        </ul>
      </Panel>
      <PagedPanel
        title="2. Review the open feeders"
        path="/restore"
        query={{ ...query, feeder_limit: 0 }}
        columns={columns}
        getKey={(row) => row.feeder}
        emptyText="No relay has read an open breaker."
        controls={
          !!state?.unconfirmed_feeders.length && (
            <Badge severity="warning">
              Also open on site: {formatNames(state.unconfirmed_feeders, undefined, 3)}
            </Badge>
          )
        }
      />
      <Panel title="3. Restore" poll={poll}>
        <RestoreForm island={state ? (state.island ?? undefined) : query.island?.toString()} />
        <ProgramProgress name="Restore" program={state?.restore}>
          <RemainingLoad />
        </ProgramProgress>
      </Panel>
    </div>
  );
}

export function RestorePage({ parameters }: { parameters: URLSearchParams }) {
  const island = parameters.get("island");
  const query: Query = island === null ? {} : { island };
  const poll = useResource<Schemas["RestoreState"]>("/restore", {
    ...query,
    limit: 0,
    feeder_limit: 100,
  });
  return (
    <main class="restore">
      <RestoreSteps poll={poll} query={query} />
      <TagsPanel />
      <FieldChecksPanel
        neededSubstations={
          poll.data?.interlocks.flatMap((interlock) => interlock.substations) ?? []
        }
      />
    </main>
  );
}
