import { useRef } from "preact/hooks";
import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import { CommandButton } from "../components/form";
import { NameList } from "../components/name_list";
import { Panel } from "../components/panel";
import { PastTime } from "../components/past_time";
import { useIsPositionStable } from "../components/stable_position";
import { formatTimeOfDay } from "../format";
import { useResource } from "../polling";

const ALARM_PERIOD_MS = 200;
const FEEDER_LIMIT = 100;

type Alarm = Schemas["Alarm"];

const isAcknowledged = (alarm: Alarm) => alarm.acknowledged_by !== null;

function AlarmItem({ alarm }: { alarm: Alarm }) {
  const item = useRef<HTMLLIElement>(null);
  const isStable = useIsPositionStable(item);
  const command = {
    path: `/alarms/${encodeURIComponent(alarm.id)}/acknowledgement`,
    title: "Acknowledge alarm",
  };
  return (
    <li ref={item}>
      <Badge severity={alarm.cleared_s === null && alarm.severity}>{alarm.severity}</Badge>
      <div>
        {isAcknowledged(alarm) ? alarm.message : <strong>{alarm.message}</strong>}
        <small class="muted">
          <PastTime timeS={alarm.raised_s} />
          {alarm.cleared_s !== null && `, cleared ${formatTimeOfDay(alarm.cleared_s)}`}
        </small>
        <NameList names={alarm.feeders} totalCount={alarm.feeder_count} />
      </div>
      {isAcknowledged(alarm) ? (
        <span class="muted">Acknowledged by {alarm.acknowledged_by}</span>
      ) : (
        <CommandButton label="Acknowledge" command={command} isDisabled={!isStable} />
      )}
    </li>
  );
}

/** Lists unacknowledged active alarms, then unacknowledged cleared ones, then the others. */
export function AlarmsPanel() {
  const poll = useResource<Schemas["AlarmList"]>(
    "/alarms",
    { feeder_limit: FEEDER_LIMIT },
    ALARM_PERIOD_MS,
  );
  const alarms = [...(poll.data?.items ?? []), ...(poll.data?.cleared ?? [])].sort(
    (left, right) => Number(isAcknowledged(left)) - Number(isAcknowledged(right)),
  );
  return (
    <Panel title="Alarms" poll={poll}>
      <ul class="items">
        {alarms.map((alarm) => (
          <AlarmItem key={alarm.id} alarm={alarm} />
        ))}
      </ul>
      {poll.data && alarms.length === 0 && <p class="empty">No active alarm.</p>}
    </Panel>
  );
}
