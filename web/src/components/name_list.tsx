import { formatNames } from "../format";

/** Shows the first names, and all of them on request. `totalCount` includes names not received. */
export function NameList({
  names,
  totalCount = names.length,
}: {
  names: string[];
  totalCount?: number;
}) {
  if (names.length === 0) return null;
  const [summary, fullText] = [
    formatNames(names, totalCount),
    formatNames(names, totalCount, names.length),
  ];
  if (summary === fullText) return <div class="names">{fullText}</div>;
  return (
    <details class="names">
      <summary>{summary}</summary>
      {fullText}
    </details>
  );
}
