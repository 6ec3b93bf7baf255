import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { onTestFinished } from "vitest";

export interface Delivery {
  body: { id: string; alarm: string; event: string; feeders: string[] };
  authorization?: string;
  isAccepted: boolean;
}

/** Listens on loopback until the current test ends, and refuses the first attempt of each event. */
export async function startWebhookReceiver() {
  const deliveries: Delivery[] = [];
  const server = createServer((request, response) => {
    void json(request).then((content) => {
      const body = content as Delivery["body"];
      const isAccepted = deliveries.some((earlier) => earlier.body.id === body.id);
      deliveries.push({ body, authorization: request.headers.authorization, isAccepted });
      response.writeHead(isAccepted ? 204 : 503).end();
    });
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  onTestFinished(() => void server.close());
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}/hook`, deliveries };
}
