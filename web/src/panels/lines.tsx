import type { Schemas } from "../api/types";
import type { Command } from "../commands";
import { type Column, DataTable } from "../components/data_table";
import { CommandButton, CommandForm, SelectField } from "../components/form";
import { Panel } from "../components/panel";
import { useResource } from "../polling";
import { useSession } from "../session";

function makeLineCommand(line: string, isOutOfService: boolean): Command {
  return {
    path: "/lines",
    body: { lines: [line], is_out_of_service: isOutOfService },
    title: isOutOfService ? `Mark ${line} out of service` : `Remove the mark of ${line}`,
    confirmation: "This changes the grid model from which relays size a loss. It switches nothing.",
  };
}

const columns: Column<Schemas["LineStatus"]>[] = [
  { title: "Line", renderCell: (row) => row.line },
  { title: "Substations", renderCell: (row) => `${row.from_substation} to ${row.to_substation}` },
  {
    title: "Source",
    renderCell: (row) =>
      [row.is_marked && "operator", row.is_open && "telemetry"].filter(Boolean).join(", "),
  },
  {
    title: "",
    renderCell: (row) =>
      row.is_marked && (
        <CommandButton label="Remove mark" command={makeLineCommand(row.line, false)} />
      ),
  },
];

export function LinesPanel() {
  const options = useSession().grid.lines.map(({ name, from_bus, to_bus }): [string, string] => [
    name,
    `${name}: ${from_bus} to ${to_bus}`,
  ]);
  const poll = useResource<Schemas["LineList"]>("/lines");
  return (
    <Panel title="Lines out of service" poll={poll}>
      <CommandForm
        submitLabel="Mark out of service"
        makeCommand={({ line }) => makeLineCommand(line!, true)}
      >
        <SelectField label="Line" name="line" isRequired options={[["", "Select"], ...options]} />
      </CommandForm>
      <DataTable
        columns={columns}
        rows={poll.data?.items}
        getKey={(row) => row.line}
        emptyText="No line is marked or reported open."
      />
    </Panel>
  );
}
