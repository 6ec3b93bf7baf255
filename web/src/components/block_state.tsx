import type { Schemas } from "../api/types";
import { formatTime } from "../format";
import { Badge } from "./badge";

type Row = Pick<Schemas["TableRow"], "block_state" | "is_protected" | "inhibited_until_s">;

/** A protection or an inhibit. It is plain text only while the feeder's relay obeys it. */
export function BlockState({ row }: { row: Row }) {
  const request = row.is_protected ? "protection" : "inhibit";
  switch (row.block_state) {
    case "none":
      return null;
    case "pending":
      return <Badge severity="advisory">{request} pending</Badge>;
    case "unconfirmed":
      return <Badge severity="warning">{request} unconfirmed</Badge>;
    case "ending":
      return <Badge severity="advisory">restriction ending</Badge>;
    case "active": {
      const text = row.is_protected
        ? "protected"
        : `inhibited until ${formatTime(row.inhibited_until_s)}`;
      return <span title={text}>{text}</span>;
    }
  }
}
