import type { ComponentChildren } from "preact";

export type Severity = "critical" | "warning" | "advisory";

/** Plain text, or a coloured label if it has a `severity`. */
export function Badge({
  severity,
  children,
}: {
  severity?: Severity | false;
  children: ComponentChildren;
}) {
  return <span class={severity ? `badge ${severity}` : undefined}>{children}</span>;
}
