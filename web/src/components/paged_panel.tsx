import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Query } from "../api/client";
import type { Page } from "../api/types";
import { formatCount } from "../format";
import { usePoll } from "../polling";
import { useSession } from "../session";
import { DataTable, type TableProps } from "./data_table";
import { useElementSize } from "./element_size";
import { Panel } from "./panel";

/** Equals the height of `tr` in base.css. */
const ROW_HEIGHT_PX = 28;
/** Requests are aligned to blocks of rows, with one block of prefetch on each side. */
const BLOCK_ROW_COUNT = 30;
/** The rendered range moves in steps of this size, so that most frames need no layout. */
const STEP_ROW_COUNT = 6;

function getFirstRenderedIndex(scrollTopPx: number) {
  return Math.max(0, Math.floor(scrollTopPx / ROW_HEIGHT_PX / STEP_ROW_COUNT) - 1) * STEP_ROW_COUNT;
}

interface PagedPanelProps<Row> extends TableProps<Row> {
  title: string;
  path: string;
  query?: Query;
  controls?: ComponentChildren;
}

/** A virtualized table that requests and renders only the rows near its viewport. */
export function PagedPanel<Row>({
  title,
  path,
  query,
  controls,
  emptyText,
  ...table
}: PagedPanelProps<Row>) {
  const { client } = useSession();
  const viewport = useRef<HTMLDivElement>(null);
  const [firstIndex, setFirstIndex] = useState(0);
  const rowCount = Math.ceil(useElementSize(viewport).height / ROW_HEIGHT_PX) + 3 * STEP_ROW_COUNT;
  const offset = Math.max(0, Math.floor(firstIndex / BLOCK_ROW_COUNT) - 1) * BLOCK_ROW_COUNT;
  const pageQuery = { ...query, offset, limit: rowCount + 3 * BLOCK_ROW_COUNT };
  const poll = usePoll(
    async () => ({ offset, ...(await client.readJson<Page<Row>>(path, pageQuery)) }),
    { key: JSON.stringify(pageQuery) },
  );

  const queryKey = JSON.stringify(query);
  useLayoutEffect(() => {
    viewport.current!.scrollTop = 0;
  }, [queryKey]);

  const page = poll.data ?? { offset: 0, total_count: 0, items: [] };
  const clampIndex = (index: number) => Math.min(Math.max(index, page.offset), page.total_count);
  const beginIndex = clampIndex(firstIndex);
  const rows = page.items.slice(
    beginIndex - page.offset,
    clampIndex(firstIndex + rowCount) - page.offset,
  );
  const remainingCount = page.total_count - beginIndex - rows.length;
  return (
    <Panel
      title={title}
      poll={poll}
      controls={
        <>
          {poll.data && <span class="muted">{formatCount(page.total_count, "row")}</span>}
          {controls}
        </>
      }
    >
      <div
        class="viewport"
        ref={viewport}
        tabIndex={0}
        onScroll={(event) => setFirstIndex(getFirstRenderedIndex(event.currentTarget.scrollTop))}
      >
        <DataTable
          {...table}
          rows={rows}
          emptyText={poll.data?.total_count === 0 ? emptyText : undefined}
          paddingPx={[beginIndex * ROW_HEIGHT_PX, remainingCount * ROW_HEIGHT_PX]}
        />
      </div>
    </Panel>
  );
}
