import type { Schemas } from "../api/types";
import type { Command } from "../commands";
import { type Column, DataTable } from "../components/data_table";
import { CommandButton, CommandForm, FeedersField, TextField } from "../components/form";
import { Panel } from "../components/panel";
import { type FormValues, parseFeeders, parseNote } from "../form_values";
import { formatCount, formatNames, formatTime } from "../format";
import { useResource } from "../polling";
import { ZONE_LABEL } from "../time_zone";

function makeTagCommand(values: FormValues): Command {
  const feeders = parseFeeders(values);
  return {
    path: "/tags",
    body: { feeders, is_tagged: true, note: parseNote(values) },
    title: `Tag ${formatNames(feeders)}`,
  };
}

type Tag = Schemas["Tag"];

function makeRemovalCommand({ id, feeder, operator, note }: Tag, tags: Tag[]): Command {
  const otherIds = tags
    .filter((tag) => tag.feeder === feeder && tag.id !== id)
    .map((tag) => tag.id);
  const otherCount = otherIds.length;
  const effect =
    otherCount > 0
      ? `The feeder keeps ${formatCount(otherCount, "other tag")}.`
      : "Without it, a restore can energize the feeder.";
  return {
    path: "/tags",
    body: {
      feeders: [feeder],
      is_tagged: false,
      tag_ids: [id],
      remaining_tag_ids: otherCount > 0 ? otherIds : undefined,
    },
    title: `Remove tag ${id} of ${feeder}`,
    confirmation: `${operator} placed this tag${note && ` (${note})`}. ${effect}`,
  };
}

const makeColumns = (tags: Tag[]): Column<Tag>[] => [
  { title: "Tag", renderCell: (tag) => tag.id },
  { title: "Feeder", width: "14%", renderCell: (tag) => tag.feeder },
  { title: "Note", renderCell: (tag) => tag.note },
  { title: "Operator", width: "14%", renderCell: (tag) => tag.operator },
  { title: `Since (${ZONE_LABEL})`, width: "12em", renderCell: (tag) => formatTime(tag.created_s) },
  {
    title: "",
    width: "7em",
    renderCell: (tag) => <CommandButton label="Remove" command={makeRemovalCommand(tag, tags)} />,
  },
];

export function TagsPanel() {
  const poll = useResource<Schemas["TagList"]>("/tags");
  return (
    <Panel title="Do-not-close tags" poll={poll}>
      <CommandForm submitLabel="Add tag" makeCommand={makeTagCommand}>
        <FeedersField />
        <TextField label="Note" name="note" />
      </CommandForm>
      <DataTable
        columns={makeColumns(poll.data?.items ?? [])}
        rows={poll.data?.items}
        getKey={(tag) => `${tag.feeder}/${tag.id}`}
        emptyText="No feeder is tagged."
      />
    </Panel>
  );
}
