import { useMemo, useState } from "preact/hooks";
import type { Schemas } from "../api/types";
import type { Command } from "../commands";
import { type Column, DataTable } from "../components/data_table";
import { CommandForm, type FormValues, SelectField, TextField } from "../components/form";
import { Panel } from "../components/panel";
import { formatTime } from "../format";
import { useResource } from "../polling";
import { useSession } from "../session";

const columns: Column<Schemas["FieldCheck"]>[] = [
  { title: "Substation", renderCell: (check) => check.substation },
  {
    title: "Found open",
    width: "35%",
    renderCell: (check) => check.open_feeders.join(", ") || "none",
  },
  { title: "Operator", renderCell: (check) => check.operator },
  { title: "Checked (UTC)", width: "12em", renderCell: (check) => formatTime(check.checked_s) },
];

/** No position has a default, because log entries that a check creates are permanent. */
function BreakerForm({ substation }: { substation: string }) {
  const feeders = useSession()
    .grid.feeders.filter((feeder) => feeder.substation === substation)
    .map((feeder) => feeder.name);

  function makeCommand(values: FormValues): Command {
    const openFeeders = feeders.filter((_, index) => values[`position_${index}`] === "open");
    return {
      path: "/field-checks",
      body: { substation, open_feeders: openFeeders, note: values.note },
      title: `Record a field check of ${substation}`,
      confirmation: `Open breakers: ${openFeeders.join(", ") || "none"}. All others are closed. Openings enter the event log permanently.`,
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

function FieldCheckForm() {
  const { grid } = useSession();
  const [substation, setSubstation] = useState("");
  const options = useMemo(
    () =>
      [...new Set(grid.feeders.map((feeder) => feeder.substation))].map(
        (name): [string, string] => [name, name],
      ),
    [grid],
  );
  return (
    <>
      <div class="fields">
        <SelectField
          label="Substation with no reachable relay"
          options={[["", "Select"], ...options]}
          onSelect={setSubstation}
        />
      </div>
      {substation && <BreakerForm key={substation} substation={substation} />}
    </>
  );
}

export function FieldChecksPanel() {
  const poll = useResource<Schemas["FieldCheckList"]>("/field-checks");
  return (
    <Panel title="Field checks" poll={poll}>
      <FieldCheckForm />
      <DataTable
        columns={columns}
        rows={poll.data?.items}
        getKey={(check) => check.substation}
        emptyText="No field check is recorded."
      />
    </Panel>
  );
}
