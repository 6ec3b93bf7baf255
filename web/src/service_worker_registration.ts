const WORKER_PATH = "/service_worker.js";

declare const window: {
  trustedTypes?: { createPolicy<Rules>(name: string, rules: Rules): Rules };
};

/** A browser can refuse it, as for an untrusted certificate. Only a reload depends on it. */
export function registerServiceWorker() {
  const rules: { createScriptURL(path: string): string } = { createScriptURL: () => WORKER_PATH };
  const policy = window.trustedTypes?.createPolicy("service-worker", rules) ?? rules;
  navigator.serviceWorker?.register(policy.createScriptURL(WORKER_PATH)).catch(console.warn);
}
