import { formatNames } from "../format";

/** Shows the first names, and all of them on request. */
export function NameList({ names }: { names: string[] }) {
  const [summary, fullText] = [formatNames(names), names.join(", ")];
  if (summary === fullText) return <div class="names">{fullText}</div>;
  return (
    <details class="names">
      <summary>{summary}</summary>
      {fullText}
    </details>
  );
}
