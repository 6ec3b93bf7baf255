import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import { CommandButton } from "../components/form";
import { NameList } from "../components/name_list";
import { Panel } from "../components/panel";
import { formatTime } from "../format";
import { useResource } from "../polling";

function AlarmItem({ alarm }: { alarm: Schemas["Alarm"] }) {
  const command = {
    path: `/alarms/${encodeURIComponent(alarm.id)}/acknowledgement`,
    title: "Acknowledge alarm",
  };
  const isAcknowledged = alarm.acknowledged_by !== null;
  return (
    <li>
      <Badge severity={alarm.severity}>{alarm.severity}</Badge>
      <div>
        {isAcknowledged ? alarm.message : <strong>{alarm.message}</strong>}{" "}
        <time class="muted">{formatTime(alarm.raised_s)}</time>
        <NameList names={alarm.feeders} />
      </div>
      {isAcknowledged ? (
        <span class="muted">Acknowledged by {alarm.acknowledged_by}</span>
      ) : (
        <CommandButton label="Acknowledge" command={command} />
      )}
    </li>
  );
}

/** The coordinator ranks the alarms: unacknowledged first, then by severity, then newest first. */
export function AlarmsPanel() {
  const poll = useResource<Schemas["AlarmList"]>("/alarms");
  return (
    <Panel title="Alarms" poll={poll}>
      <ul class="items">
        {poll.data?.items.map((alarm) => (
          <AlarmItem key={alarm.id} alarm={alarm} />
        ))}
      </ul>
      {poll.data?.items.length === 0 && <p class="empty">No active alarm.</p>}
    </Panel>
  );
}
