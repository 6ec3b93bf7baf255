// `npm run generate` writes this module from the OpenAPI document. Only type checks need it.
import type { components } from "../../generated/api";

export type Schemas = components["schemas"];
export type Grid = Schemas["Grid"];
export type Status = Schemas["Status"];

export interface Page<Row> {
  total_count: number;
  items: Row[];
}
