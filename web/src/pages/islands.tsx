import { useState } from "preact/hooks";
import type { ApiClient } from "../api/client";
import type { Schemas } from "../api/types";
import type { Command } from "../commands";
import { Badge } from "../components/badge";
import { type Column, DataTable } from "../components/data_table";
import { CommandButton, CommandForm, TextField } from "../components/form";
import { NameList } from "../components/name_list";
import { Panel } from "../components/panel";
import { type FormValues, splitNames } from "../form_values";
import { formatCount, formatNames, formatNumber } from "../format";
import { IslandsPanel } from "../panels/islands";
import { ProgramProgress } from "../panels/program";
import { useResource } from "../polling";
import { useSession } from "../session";

const MAX_SUBSTATION_ROW_COUNT = 100;

type BusState = Schemas["BusState"];

function FeederGroup({ label, group }: { label: string; group: Schemas["FeederGroup"] }) {
  if (group.feeder_count === 0) return null;
  return (
    <div>
      {label}: <strong>{formatCount(group.feeder_count, "feeder")}</strong>,{" "}
      {formatNumber(group.load_mw, 1, "MW")}, {formatCount(group.customer_count, "customer")}.
      <NameList names={group.feeders} totalCount={group.feeder_count} />
    </div>
  );
}

function DeadAreaPreview({ preview }: { preview: Schemas["DeadAreaPreview"] }) {
  return (
    <>
      <div>
        In <strong>{formatCount(preview.substations.length, "dead substation")}</strong>:
        <NameList names={preview.substations} />
      </div>
      <FeederGroup label="Opens" group={preview.opened} />
      <FeederGroup label="Of those, unreachable now" group={preview.unreachable} />
      <FeederGroup label="Stays closed, and returns with the voltage" group={preview.retained} />
      {preview.unconfirmed_substations.length > 0 && (
        <label class="badge critical controls">
          <input type="checkbox" required />
          No open line explains the missing voltage at{" "}
          {formatNames(preview.unconfirmed_substations)}. I have confirmed it on site.
        </label>
      )}
    </>
  );
}

/** The command names the previewed substations, so it opens no area that dies later. */
async function makeOpeningCommand(client: ApiClient, values: FormValues): Promise<Command> {
  const substations = values.substations === undefined ? undefined : splitNames(values.substations);
  const preview = await client.readJson<Schemas["DeadAreaPreview"]>(
    "/open-dead/preview",
    { feeder_limit: 100 },
    { substations },
  );
  if (!preview.is_acceptable) throw new Error(preview.message);
  return {
    path: "/open-dead",
    body: { substations: preview.substations },
    title: `Open all feeders of ${formatCount(preview.substations.length, "dead substation")}`,
    confirmation: <DeadAreaPreview preview={preview} />,
  };
}

function PickupButton({ bus }: { bus: string }) {
  return (
    <CommandButton
      label="Pick up"
      command={{
        path: "/restore",
        body: { substations: [bus] },
        title: `Pick up ${bus}`,
        confirmation:
          "This closes its feeders in blocks that the running units carry: protected feeders first, then the highest price.",
      }}
    />
  );
}

const substationColumns: Column<BusState>[] = [
  { title: "Substation", renderCell: (row) => row.bus },
  {
    title: "Island",
    renderCell: (row) => (row.is_dead ? <Badge severity="critical">Dead</Badge> : row.island),
  },
  {
    title: "Open feeders",
    isNumeric: true,
    renderCell: ({ fleet }) =>
      `${fleet.open_count + fleet.last_known_open_count} of ${fleet.feeder_count}`,
  },
  {
    title: "MW off",
    isNumeric: true,
    renderCell: ({ fleet }) => formatNumber(fleet.shed_mw + fleet.dead_mw, 1),
  },
  {
    title: "Customers off",
    isNumeric: true,
    renderCell: ({ fleet }) => formatCount(fleet.dark_customer_count),
  },
  { title: "Action", renderCell: (row) => !row.is_dead && <PickupButton bus={row.bus} /> },
];

/** Lists those that can be picked up first. */
function SubstationsPanel() {
  const poll = useResource<Schemas["BusList"]>("/buses");
  const [search, setSearch] = useState("");
  const rows = poll.data?.items
    .filter(({ is_dead, fleet }) => is_dead || fleet.open_count + fleet.last_known_open_count > 0)
    .filter((row) => row.bus.toLowerCase().includes(search.trim().toLowerCase()))
    .sort((left, right) => Number(left.is_dead) - Number(right.is_dead));
  return (
    <Panel
      title="Substations with load off"
      poll={poll}
      controls={
        <>
          {rows && (
            <span class="muted">
              {rows.length > MAX_SUBSTATION_ROW_COUNT && `First ${MAX_SUBSTATION_ROW_COUNT} of `}
              {formatCount(rows.length, "row")}
            </span>
          )}
          <TextField label="Search" onInput={(event) => setSearch(event.currentTarget.value)} />
        </>
      }
    >
      <DataTable
        columns={substationColumns}
        rows={rows?.slice(0, MAX_SUBSTATION_ROW_COUNT)}
        getKey={(row) => row.bus}
        emptyText="No substation is dead or has an open feeder."
      />
    </Panel>
  );
}

export function IslandsPage() {
  const { client } = useSession();
  const poll = useResource<Schemas["RestoreState"]>("/restore", { limit: 0, feeder_limit: 0 });
  return (
    <main class="islands">
      <IslandsPanel />
      <SubstationsPanel />
      <Panel title="Black start" poll={poll}>
        <p>
          Open the feeders of a dead area before it is energized. Pick up each substation once it
          has had steady voltage for {poll.data?.required_steady_duration_s ?? "–"} s.
        </p>
        <CommandForm
          submitLabel="Open all feeders"
          makeCommand={(values) => makeOpeningCommand(client, values)}
        >
          <TextField label="Dead substations (empty for all)" name="substations" />
        </CommandForm>
        <ProgramProgress name="Opening" program={poll.data?.dead_area_opening} />
        <ProgramProgress name="Restore" program={poll.data?.restore} />
      </Panel>
    </main>
  );
}
