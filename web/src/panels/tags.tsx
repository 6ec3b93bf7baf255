import type { Schemas } from "../api/types";
import type { Command } from "../commands";
import { type Column, DataTable } from "../components/data_table";
import { CommandButton, CommandForm, type FormValues, TextField } from "../components/form";
import { Panel } from "../components/panel";
import { formatNames, formatTime, parseNames } from "../format";
import { useResource } from "../polling";

function makeTagCommand(values: FormValues): Command {
  const feeders = parseNames(values.feeders ?? "");
  return {
    path: "/tags",
    body: { feeders, is_tagged: true, note: values.note },
    title: `Tag ${formatNames(feeders)}`,
  };
}

function makeRemovalCommand({ feeder, operator, note }: Schemas["Tag"]): Command {
  return {
    path: "/tags",
    body: { feeders: [feeder], is_tagged: false },
    title: `Remove the tag of ${feeder}`,
    confirmation: `${operator} placed this tag${note && ` (${note})`}. Without it, a restore can energize the feeder.`,
  };
}

const columns: Column<Schemas["Tag"]>[] = [
  { title: "Feeder", width: "14%", renderCell: (tag) => tag.feeder },
  { title: "Note", renderCell: (tag) => tag.note },
  { title: "Operator", width: "14%", renderCell: (tag) => tag.operator },
  { title: "Since (UTC)", width: "12em", renderCell: (tag) => formatTime(tag.created_s) },
  {
    title: "",
    width: "7em",
    renderCell: (tag) => <CommandButton label="Remove" command={makeRemovalCommand(tag)} />,
  },
];

export function TagsPanel() {
  const poll = useResource<Schemas["TagList"]>("/tags");
  return (
    <Panel title="Do-not-close tags" poll={poll}>
      <CommandForm submitLabel="Add tag" makeCommand={makeTagCommand}>
        <TextField label="Feeders, separated by commas" name="feeders" required />
        <TextField label="Note" name="note" />
      </CommandForm>
      <DataTable
        columns={columns}
        rows={poll.data?.items}
        getKey={(tag) => tag.feeder}
        emptyText="No feeder is tagged."
      />
    </Panel>
  );
}
