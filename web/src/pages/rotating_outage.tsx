import type { ApiClient } from "../api/client";
import type { Schemas } from "../api/types";
import type { Command } from "../commands";
import { Badge } from "../components/badge";
import { DataTable } from "../components/data_table";
import { DownloadButton } from "../components/download_button";
import { CommandButton, CommandForm, NumberField, TextField } from "../components/form";
import { NameList } from "../components/name_list";
import { PagedPanel } from "../components/paged_panel";
import { Panel } from "../components/panel";
import {
  type FormValues,
  makeAmountField,
  parseOptionalNames,
  parseRequiredNumber,
} from "../form_values";
import {
  formatCount,
  formatDuration,
  formatIdentifier,
  formatNames,
  formatNumber,
  formatTime,
} from "../format";
import { shareColumns, SLOT_FEEDER_LIMIT, slotTable } from "../panels/outage_slots";
import { useResource } from "../polling";
import { useSession, useStatus } from "../session";
import { MINUTE_S } from "../time";
import { parseZonedTime, TIME_ZONE, ZONE_LABEL } from "../time_zone";

type Plan = Schemas["OutagePlan"];
type Action = Schemas["OutageActionCommand"]["action"];

const amountField = makeAmountField("Amount");
const slotField = {
  name: "slot",
  label: "Slot length",
  unit: "minutes",
  minimum: 0.2,
  maximum: 44_640,
};

const severities = {
  scheduled: "advisory",
  running: "advisory",
  suspended: "warning",
  stopped: "warning",
  completed: false,
  cancelled: false,
} as const;

function isOutageActive(status: Schemas["Status"]["rotating_outage_status"]) {
  return status === "scheduled" || status === "running" || status === "suspended";
}

function describePlan(plan: Plan) {
  const eligible = formatNames([...plan.tariffs, ...plan.substations]) || "all sheddable feeders";
  return (
    `${formatNumber(plan.requested_mw, 1, "MW")} from ${formatTime(plan.start_s)} to ` +
    `${formatTime(plan.end_s)} ${ZONE_LABEL}, in slots of ${formatDuration(plan.slot_duration_s)}, among ${eligible}.`
  );
}

function PlanPreview({
  outage,
  isReplacement,
}: {
  outage: Schemas["RotatingOutage"];
  isReplacement: boolean;
}) {
  const [firstSlot] = outage.items;
  return (
    <>
      <p>
        <strong>{describePlan(outage.plan!)}</strong>
        {isReplacement && " It replaces the present plan, and takes over its open feeders."}
      </p>
      <DataTable columns={shareColumns} rows={outage.tariffs} getKey={(row) => row.tariff} />
      <p>
        The first of {formatCount(outage.total_count, "slot")}{" "}
        {outage.plan!.status === "running" && "starts now, and "}
        disconnects {formatCount(firstSlot!.customer_count, "customer")}:
      </p>
      <NameList names={firstSlot!.feeders} totalCount={firstSlot!.feeder_count} />
    </>
  );
}

async function makePlanCommand(
  client: ApiClient,
  values: FormValues,
  replacedPlan: Plan | undefined,
): Promise<Command> {
  const isReplacement = replacedPlan !== undefined;
  if (!values.end) throw new Error("End must be a date and a time.");
  const body: Schemas["OutagePlanRequest"] = {
    mw: parseRequiredNumber(values, amountField),
    start_s: values.start ? parseZonedTime(values.start) : undefined,
    end_s: parseZonedTime(values.end),
    slot_duration_s: MINUTE_S * parseRequiredNumber(values, slotField),
    tariffs: parseOptionalNames(values.tariffs),
    substations: parseOptionalNames(values.substations),
    should_replace: isReplacement,
    plan_id: replacedPlan?.id,
  };
  const preview = await client.readJson<Schemas["OutagePreview"]>(
    "/rotating-outage/preview",
    { limit: 1 },
    body,
  );
  if (!preview.is_acceptable) throw new Error(preview.message);
  return {
    path: "/rotating-outage",
    body,
    title: `Rotate ${body.mw} MW`,
    confirmation: <PlanPreview outage={preview.outage} isReplacement={isReplacement} />,
  };
}

function ActionButton({
  plan,
  action,
  label,
  confirmation,
}: {
  plan: Plan;
  action: Action;
  label: string;
  confirmation?: string;
}) {
  const command = {
    path: "/rotating-outage/actions",
    // A suspension is not confirmed, and stops whichever plan is switching.
    body: { action, plan_id: confirmation ? plan.id : undefined },
    title: `Rotating outage: ${action}`,
    confirmation: confirmation && <p>{confirmation}</p>,
  };
  return <CommandButton label={label} command={command} />;
}

function PlanActions({ plan }: { plan: Plan }) {
  const feeders = formatCount(plan.open_count, "open feeder");
  return (
    <div class="controls">
      {plan.status === "suspended" ? (
        <ActionButton
          plan={plan}
          key="resume"
          action="resume"
          label="Resume"
          confirmation="Switching continues with the present slot."
        />
      ) : (
        <ActionButton plan={plan} key="suspend" action="suspend" label="Suspend" />
      )}
      <ActionButton
        plan={plan}
        action="end"
        label="End now"
        confirmation={`This closes its ${feeders}.`}
      />
      <ActionButton
        plan={plan}
        action="cancel"
        label="Cancel plan"
        confirmation={`This leaves its ${feeders} off until you restore them.`}
      />
    </div>
  );
}

function PlanProgress({ plan }: { plan: Plan }) {
  return (
    <div class="program" role="group" aria-label="Progress">
      <p>
        <Badge severity={severities[plan.status]}>
          Rotating outage {plan.status}
          {plan.stop_reason && `: ${formatIdentifier(plan.stop_reason)}`}
        </Badge>{" "}
        <span class="muted">– planned by {plan.operator}</span>
      </p>
      <p>{describePlan(plan)}</p>
      <p>
        Off now: {formatCount(plan.open_count, "feeder")}, {formatNumber(plan.open_mw, 1, "MW")}.
      </p>
      <NameList names={plan.open_feeders} totalCount={plan.open_count} />
      {plan.waiting && (
        <div>
          <Badge severity="advisory">{plan.waiting.message}</Badge>
          <NameList names={plan.waiting.feeders} />
        </div>
      )}
      {plan.failed_feeders.length > 0 && (
        <p>
          <Badge severity="warning">Did not operate</Badge> {plan.failed_feeders.join(", ")}
        </p>
      )}
      {isOutageActive(plan.status) && <PlanActions plan={plan} />}
    </div>
  );
}

export function RotatingOutageBanner() {
  const status = useStatus().status.rotating_outage_status;
  if (!isOutageActive(status)) return null;
  return (
    <a
      class={`shadow-banner ${status === "suspended" ? "warning" : "advisory"}`}
      href="#rotating-outage"
    >
      A rotating outage is {status}.
    </a>
  );
}

export function RotatingOutagePage() {
  const { client } = useSession();
  const poll = useResource<Schemas["RotatingOutage"]>("/rotating-outage", {
    limit: 0,
    feeder_limit: 1_000,
  });
  const plan = poll.data?.plan;
  const isReplacement = isOutageActive(plan?.status ?? "none");
  const noticePath = `/rotating-outage/notices.csv?bom=true&time_zone=${encodeURIComponent(TIME_ZONE)}`;
  return (
    <main class="manual-shed">
      <Panel title="Rotating outage" poll={poll}>
        <p>
          Keeps an amount disconnected, and changes the group of feeders in each slot. The lowest
          prices are used first, and the feeders of one price take turns. A trip suspends it.
        </p>
        <CommandForm
          submitLabel={isReplacement ? "Replace plan" : "Plan"}
          makeCommand={(values) =>
            makePlanCommand(client, values, isReplacement ? plan! : undefined)
          }
        >
          <NumberField field={amountField} />
          <TextField
            label={`Start (${ZONE_LABEL}; empty for now)`}
            name="start"
            type="datetime-local"
            step="any"
          />
          <TextField label={`End (${ZONE_LABEL})`} name="end" type="datetime-local" step="any" />
          <NumberField field={slotField} />
          <TextField label="Tariffs (empty for all)" name="tariffs" />
          <TextField label="Substations (empty for all)" name="substations" />
        </CommandForm>
        {plan && <PlanProgress plan={plan} />}
      </Panel>
      <PagedPanel
        title="Slots"
        path="/rotating-outage"
        query={{ feeder_limit: SLOT_FEEDER_LIMIT }}
        {...slotTable}
        controls={
          <DownloadButton label="Download notice list" path={noticePath} fileName="notices.csv" />
        }
      />
    </main>
  );
}
