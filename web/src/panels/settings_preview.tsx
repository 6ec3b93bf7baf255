import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import { type Column, DataTable } from "../components/data_table";
import { CommandButton } from "../components/form";
import { Panel } from "../components/panel";
import { formatError } from "../format";
import { usePoll } from "../polling";
import { useSession } from "../session";
import { describeChange, type SettingsChange } from "../settings_change";
import { CoverageTable } from "./coverage";

/** The most rows that the API returns in `rank_changes`. */
const MAX_ROW_COUNT = 100;

const columns: Column<Schemas["RankChange"]>[] = [
  { title: "Feeder", renderCell: (row) => row.feeder },
  { title: "Current rank", isNumeric: true, renderCell: (row) => row.current_rank },
  { title: "New rank", isNumeric: true, renderCell: (row) => row.rank },
  { title: "New price", isNumeric: true, renderCell: (row) => row.continuity_price },
  { title: "New state", renderCell: (row) => row.state },
];

export function SettingsPreviewPanel({
  change,
  hasPendingOrder,
  onApplied,
}: {
  change: SettingsChange;
  hasPendingOrder: boolean;
  onApplied: () => void;
}) {
  const { client } = useSession();
  const poll = usePoll(
    () => client.readJson<Schemas["SettingsPreview"]>("/settings/preview", {}, change),
    { periodMs: 5_000 },
  );
  const preview = poll.data;
  const description = `${describeChange(change)} ${preview?.message ?? ""}`;
  const command = {
    path: "/settings",
    body: change,
    title: "Change settings",
    confirmation: description,
    onAccepted: onApplied,
  };
  return (
    <Panel
      title="Preview"
      poll={poll}
      controls={
        <CommandButton label="Apply" command={command} isDisabled={!preview?.is_acceptable} />
      }
    >
      {poll.error !== undefined && <p class="warning">{formatError(poll.error)}</p>}
      {preview && (
        <>
          <p>
            {!preview.is_acceptable && <Badge severity="critical">Not acceptable</Badge>}{" "}
            {description}
          </p>
          {preview.coverage.length > 0 && (
            <>
              <CoverageTable units={preview.coverage} baseline={preview.current_coverage} />
              {hasPendingOrder && (
                <p>
                  New ranks include an earlier change that is pending. The count above excludes it.
                </p>
              )}
              {preview.rank_changes.length >= MAX_ROW_COUNT && (
                <p>Only the first {MAX_ROW_COUNT} feeders are listed.</p>
              )}
              <DataTable
                columns={columns}
                rows={preview.rank_changes}
                getKey={(row) => row.feeder}
                emptyText="No rank changes."
              />
            </>
          )}
        </>
      )}
    </Panel>
  );
}
