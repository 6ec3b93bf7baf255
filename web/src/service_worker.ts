// Serves the last copy of the console's files if the page is reloaded while its coordinator is down.
// It caches no API response.

const CACHE_NAME = "console";
const FILE_PATHS = ["/", "/console.js", "/console.css"];
/** For the response header. A paused coordinator accepts a connection and never answers. */
const RESPONSE_TIMEOUT_MS = 2_000;

/** TypeScript's WebWorker library cannot be combined with its DOM library. */
interface WorkerEvent extends Event {
  request: Request;
  respondWith(response: Promise<Response>): void;
  waitUntil(task: Promise<unknown>): void;
}

async function fetchFile(event: WorkerEvent, path: string) {
  const controller = new AbortController();
  const cachedResponse = await caches.match(path).catch(() => undefined);
  const timer = cachedResponse && setTimeout(() => controller.abort(), RESPONSE_TIMEOUT_MS);
  const response = await fetch(path, { signal: controller.signal }).catch(() => Response.error());
  clearTimeout(timer);
  if (!response.ok) return cachedResponse ?? response;
  const copy = response.clone();
  event.waitUntil(caches.open(CACHE_NAME).then((cache) => cache.put(path, copy)));
  return response;
}

addEventListener("install", (event) =>
  (event as WorkerEvent).waitUntil(
    caches.open(CACHE_NAME).then((cache) => cache.addAll(FILE_PATHS)),
  ),
);

addEventListener("fetch", (baseEvent) => {
  const event = baseEvent as WorkerEvent;
  const { origin, pathname } = new URL(event.request.url);
  if (origin === location.origin && FILE_PATHS.includes(pathname))
    event.respondWith(fetchFile(event, pathname));
});
