import type { ComponentChildren } from "preact";

export interface Column<Row> {
  title: string;
  isNumeric?: boolean;
  /** A CSS width. Columns without one share the remainder equally. */
  width?: string;
  renderCell: (row: Row) => ComponentChildren;
}

export interface TableProps<Row> {
  columns: Column<Row>[];
  /** A stable key keeps a click on the same item when rows move. */
  getKey: (row: Row) => string | number;
  emptyText?: string;
}

interface DataTableProps<Row> extends TableProps<Row> {
  rows?: Row[];
  /** The heights of the rows before and after `rows` that are not rendered. */
  paddingPx?: [number, number];
}

function Spacer({ heightPx }: { heightPx: number }) {
  return heightPx > 0 ? (
    <tbody aria-hidden="true">
      <tr style={{ height: heightPx }} />
    </tbody>
  ) : null;
}

export function DataTable<Row>({
  columns,
  getKey,
  emptyText,
  rows,
  paddingPx = [0, 0],
}: DataTableProps<Row>) {
  const getClass = (column: Column<Row>) => (column.isNumeric ? "numeric" : undefined);
  const renderCell = (row: Row, column: Column<Row>) => {
    const content = column.renderCell(row);
    return (
      <td
        key={column.title}
        class={getClass(column)}
        title={
          typeof content === "string" || typeof content === "number" ? String(content) : undefined
        }
      >
        {content}
      </td>
    );
  };
  return (
    <>
      <table>
        <thead>
          <tr>
            {columns.map((column) => (
              <th
                key={column.title}
                scope="col"
                class={getClass(column)}
                style={{ width: column.width }}
              >
                {column.title}
              </th>
            ))}
          </tr>
        </thead>
        <Spacer heightPx={paddingPx[0]} />
        <tbody>
          {rows?.map((row) => (
            <tr key={getKey(row)}>{columns.map((column) => renderCell(row, column))}</tr>
          ))}
        </tbody>
        <Spacer heightPx={paddingPx[1]} />
      </table>
      {rows?.length === 0 && emptyText && <p class="empty">{emptyText}</p>}
    </>
  );
}
