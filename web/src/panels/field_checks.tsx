import { useState } from "preact/hooks";
import type { Schemas } from "../api/types";
import type { Command } from "../commands";
import { type Column, DataTable } from "../components/data_table";
import { CommandForm, SelectField, TextField } from "../components/form";
import { Panel } from "../components/panel";
import { type FormValues, parseNote } from "../form_values";
import { formatTime } from "../format";
import { useResource } from "../polling";
import { ZONE_LABEL } from "../time_zone";

const FEEDER_PERIOD_MS = 5_000;

const makeColumns = (getState: (substation: string) => string): Column<Schemas["FieldCheck"]>[] => [
  { title: "Substation", renderCell: (check) => check.substation },
  {
    title: "Found open",
    width: "25%",
    renderCell: (check) => check.open_feeders.join(", ") || "none",
  },
  { title: "Operator", renderCell: (check) => check.operator },
  {
    title: `Checked (${ZONE_LABEL})`,
    width: "12em",
    renderCell: (check) => formatTime(check.checked_s),
  },
  { title: "State", width: "7em", renderCell: (check) => getState(check.substation) },
];

/** No position has a default, because a restore relies on the check. */
function BreakerForm({ substation, onAccepted }: { substation: string; onAccepted: () => void }) {
  const { data } = useResource<Schemas["TablePage"]>("/table", { substation }, FEEDER_PERIOD_MS);
  if (!data) return <p class="empty">Loading the feeders of {substation}.</p>;
  const feeders = data.items
    .map((row) => row.feeder)
    .sort((left, right) => left.localeCompare(right, "en", { numeric: true }));

  function makeCommand(values: FormValues): Command {
    const openFeeders = feeders.filter((_, index) => values[`position_${index}`] === "open");
    return {
      path: "/field-checks",
      body: { substation, open_feeders: openFeeders, note: parseNote(values) },
      onAccepted,
      title: `Record a field check of ${substation}`,
      confirmation: `Open breakers: ${openFeeders.join(", ") || "none"}. All others are closed. A restore relies on this until a relay reads them again.`,
    };
  }

  return (
    <CommandForm submitLabel="Record check" makeCommand={makeCommand}>
      {feeders.map((feeder, index) => (
        <SelectField
          key={feeder}
          label={feeder}
          name={`position_${index}`}
          isRequired
          options={[
            ["", "–"],
            ["closed", "closed"],
            ["open", "open"],
          ]}
        />
      ))}
      <TextField label="Note" name="note" />
    </CommandForm>
  );
}

/** `options` are pairs of a substation and its label. */
function FieldCheckForm({ options }: { options: [string, string][] }) {
  const [selection, setSubstation] = useState("");
  const substation = options.some(([name]) => name === selection) ? selection : "";
  return (
    <>
      <div class="fields">
        <SelectField
          label="Substation with no reachable relay"
          options={[["", "Select"], ...options]}
          value={substation}
          onSelect={setSubstation}
        />
      </div>
      {substation && (
        <BreakerForm
          key={substation}
          substation={substation}
          onAccepted={() => setSubstation("")}
        />
      )}
    </>
  );
}

export function FieldChecksPanel({ neededSubstations }: { neededSubstations: string[] }) {
  const poll = useResource<Schemas["FieldCheckList"]>("/field-checks");
  const needed = new Set(neededSubstations);
  const unreachable = new Set(poll.data?.unreachable_substations);
  const getState = (substation: string) =>
    needed.has(substation) ? "void" : unreachable.has(substation) ? "" : "superseded";
  const options = [...new Set([...needed, ...unreachable])].map((name): [string, string] => [
    name,
    needed.has(name) ? `${name} (check needed)` : name,
  ]);
  return (
    <Panel title="Field checks" poll={poll}>
      <FieldCheckForm options={options} />
      <DataTable
        columns={makeColumns(getState)}
        rows={poll.data?.items}
        getKey={(check) => check.substation}
        emptyText="No field check is recorded."
      />
    </Panel>
  );
}
