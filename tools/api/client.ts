// Reads a running coordinator through a client generated from the OpenAPI document.
import assert from "node:assert/strict";
import createClient from "openapi-fetch";
import type { paths } from "./generated/schema.js";

const baseUrl = process.argv[2];
const headers = { Authorization: `Bearer ${process.env.ZOMARA_TOKEN}` };
const client = createClient<paths>({ baseUrl, headers });

function getData<Data>(result: { data?: Data; error?: unknown }): Data {
  assert(result.data, JSON.stringify(result.error));
  return result.data;
}

const status = getData(await client.GET("/api/v1/status"));
assert(status.table, "no table is committed");
const grid = getData(await client.GET("/api/v1/grid"));
assert.equal(status.fleet.feeder_count, grid.feeders.length);

const view = getData(await client.GET("/api/v1/view"));
assert(view.time_s - view.as_of_s <= 2);

const path = { version: status.table.version };
const ranking = getData(await client.GET("/api/v1/tables/{version}/ranking", { params: { path } }));
assert.equal(ranking.items.length, grid.feeders.length);

const feeder = ranking.items[0].feeder;
const table = getData(await client.GET("/api/v1/table", { params: { query: { search: feeder } } }));
assert.equal(table.items[0].feeder, feeder);

const body = { feeders: [feeder], continuity_price: 1000 };
const preview = getData(await client.POST("/api/v1/settings/preview", { body }));
assert(preview.rank_changes[0].rank > preview.rank_changes[0].current_rank);

const anonymous = await createClient<paths>({ baseUrl }).GET("/api/v1/log");
assert.equal(anonymous.error?.reason, "unauthorized");
console.log(`The generated client read table version ${path.version} from ${baseUrl}`);
