import type { ComponentChildren } from "preact";
import { formatError, formatNumber } from "../format";
import { type Poll, usePollAge } from "../polling";

interface PanelProps {
  title: string;
  /** The source of the content. The panel is marked stale when it stops updating. */
  poll?: Poll<unknown>;
  controls?: ComponentChildren;
  children: ComponentChildren;
}

function StaleMark({ poll }: { poll: Poll<unknown> }) {
  const { ageS, isStale } = usePollAge(poll);
  if (!isStale) return null;
  const label = poll.data ? `STALE: ${formatNumber(ageS, 0, "s")} old.` : "No data.";
  return (
    <span class="stale-mark warning">
      {label} {poll.error ? formatError(poll.error) : ""}
    </span>
  );
}

export function Panel({ title, poll, controls, children }: PanelProps) {
  return (
    <section class="panel" aria-label={title}>
      <header>
        <h2>{title}</h2>
        {poll && <StaleMark poll={poll} />}
        <div class="controls">{controls}</div>
      </header>
      <div class="content">{children}</div>
    </section>
  );
}
