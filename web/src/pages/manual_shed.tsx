import { type ApiClient, RequestError } from "../api/client";
import type { Schemas } from "../api/types";
import type { Command } from "../commands";
import { Badge } from "../components/badge";
import { type Column, DataTable } from "../components/data_table";
import { CommandForm, FeedersField, NumberField, TextField } from "../components/form";
import { NameList } from "../components/name_list";
import { Panel } from "../components/panel";
import {
  type FormValues,
  makeAmountField,
  parseNumber,
  parseOptionalNames,
  parseRequiredNumber,
} from "../form_values";
import { formatCount, formatError, formatNames, formatNumber } from "../format";
import { FrequencyPanel } from "../panels/frequency";
import { ProgramProgress } from "../panels/program";
import { useClock, useResource } from "../polling";
import { useSession } from "../session";

/** A shed of more than this share of the connected load needs a second confirmation. */
const LARGE_SHED_SHARE = 0.1;
const PREVIEW_PAGE_SIZE = 1_000;
const MAX_PREVIEW_AGE_S = 10;

const amountField = makeAmountField("Amount");

type Preview = Schemas["ShedPreview"];
type ShedRequest = Schemas["ShedRequest"];

const tariffColumns: Column<Preview["tariffs"][number]>[] = [
  { title: "Tariff", renderCell: (row) => row.tariff },
  { title: "Feeders", isNumeric: true, renderCell: (row) => formatCount(row.feeder_count) },
  { title: "MW", isNumeric: true, renderCell: (row) => formatNumber(row.load_mw, 1) },
  { title: "Customers", isNumeric: true, renderCell: (row) => formatCount(row.customer_count) },
];

function RequiredCheckbox({ label }: { label: string }) {
  return (
    <label class="badge critical controls">
      <input type="checkbox" required />
      {label}
    </label>
  );
}

function PreviewAge({ sentMs }: { sentMs: number }) {
  const ageS = (useClock() - sentMs) / 1000;
  const isStale = ageS > MAX_PREVIEW_AGE_S;
  return (
    <Badge severity={isStale && "warning"}>
      {isStale ? "STALE" : "Preview"}: {formatNumber(ageS, 0, "s")} old.
    </Badge>
  );
}

function ShedPreview({
  preview,
  sentMs,
  hasNames,
}: {
  preview: Preview;
  sentMs: number;
  hasNames: boolean;
}) {
  if (!preview.is_acceptable)
    return <RequiredCheckbox label={`${preview.message} Send it anyway.`} />;
  const share = preview.shed_mw / preview.connected_mw;
  const customers = formatCount(preview.customer_count, "customer");
  const shareText = `${formatNumber(100 * share, 0)}% of the connected load`;
  return (
    <>
      <p>
        This opens <strong>{formatCount(preview.total_count, "feeder")}</strong> and disconnects{" "}
        <strong>{customers}</strong>: {formatNumber(preview.shed_mw, 1, "MW")}, {shareText}.
        {preview.includes_running_shed && " That includes the remainder of the running shed."}
      </p>
      {hasNames && <p>{preview.message}</p>}
      <p class="muted">
        If loads change, one more feeder may be added. After any larger change, the shed is refused.
      </p>
      <p>
        <PreviewAge sentMs={sentMs} />
      </p>
      <DataTable columns={tariffColumns} rows={preview.tariffs} getKey={(row) => row.tariff} />
      <NameList names={preview.items.map((row) => row.feeder)} totalCount={preview.total_count} />
      {preview.uncovered_units.length > 0 && (
        <Badge severity="warning">
          Too little load stays armed for a trip of {formatNames(preview.uncovered_units)}.
        </Badge>
      )}
      {share > LARGE_SHED_SHARE && (
        <RequiredCheckbox label={`Disconnect ${shareText} and ${customers}.`} />
      )}
    </>
  );
}

const hasNames = (request: ShedRequest) => Boolean(request.feeders ?? request.substations);

function parseShedRequest(values: FormValues): ShedRequest {
  const feeders = parseOptionalNames(values.feeders);
  const substations = parseOptionalNames(values.substations);
  const parseAmount = feeders || substations ? parseNumber : parseRequiredNumber;
  return { mw: parseAmount(values, amountField), feeders, substations };
}

function formatShedTitle({ mw, feeders = [], substations = [] }: ShedRequest) {
  const names = formatNames([...feeders, ...substations]);
  return `Shed ${[mw && `${mw} MW`, names].filter(Boolean).join(" of ")}`;
}

async function readPreview(client: ApiClient, request: ShedRequest) {
  const readPage = (offset: number) => {
    const query = { offset, limit: PREVIEW_PAGE_SIZE };
    return hasNames(request)
      ? client.readJson<Preview>("/shed/preview", query, request)
      : client.readJson<Preview>("/shed/preview", { mw: request.mw!, ...query });
  };
  const preview = await readPage(0);
  for (let offset = PREVIEW_PAGE_SIZE; offset < preview.total_count; offset += PREVIEW_PAGE_SIZE)
    preview.items.push(...(await readPage(offset)).items);
  return preview;
}

/** A failed preview does not prevent an emergency shed. */
async function makeShedCommand(client: ApiClient, values: FormValues): Promise<Command> {
  const request = parseShedRequest(values);
  const command = { path: "/shed", body: request, title: formatShedTitle(request) };
  const sentMs = performance.now();
  try {
    const preview = await readPreview(client, request);
    const feeders = preview.is_acceptable ? preview.items.map((row) => row.feeder) : undefined;
    return {
      ...command,
      body: { ...request, previewed_feeders: feeders },
      confirmation: <ShedPreview preview={preview} sentMs={sentMs} hasNames={hasNames(request)} />,
    };
  } catch (error) {
    if (error instanceof RequestError && error.status === 400) throw error;
    const label = `${formatError(error)} Shed without a preview.`;
    return { ...command, confirmation: <RequiredCheckbox label={label} /> };
  }
}

export function ManualShedPage() {
  const { client } = useSession();
  const poll = useResource<Schemas["RestoreState"]>("/restore", { limit: 0 });
  return (
    <main class="manual-shed">
      <Panel title="Manual shed" poll={poll}>
        <p>
          Opens feeders in rank order until the total is nearest to the amount, which adds to any
          manual shed that is running. Protected, inhibited, shadowed, exporting and unreachable
          feeders are skipped. If you name feeders or substations, only those open: all of them,
          unless you enter an amount.
        </p>
        <CommandForm submitLabel="Shed" makeCommand={(values) => makeShedCommand(client, values)}>
          <NumberField field={amountField} />
          <FeedersField />
          <TextField label="Substations, separated by commas" name="substations" />
        </CommandForm>
        <ProgramProgress name="Manual shed" program={poll.data?.manual_shed} />
      </Panel>
      <FrequencyPanel />
    </main>
  );
}
