// The browser's part of OpenID Connect. The coordinators talk to the provider and check its answers.

import { ApiClient } from "./api/client";
import type { Schemas } from "./api/types";
import { loadCoordinatorUrls, saveCoordinatorUrls } from "./session";

interface PendingSignIn {
  codeVerifier: string;
  fragment: string;
}

const makeClient = () => new ApiClient(location.origin, "", loadCoordinatorUrls());
const getRedirectUri = () => `${location.origin}/`;

/** Returns the provider's host name. It fails with status 404 if the deployment has none. */
export async function readProviderName() {
  const provider = await makeClient().readJson<Schemas["IdentityProvider"]>("/sign-in");
  saveCoordinatorUrls(provider.coordinator_urls);
  return new URL(provider.issuer).host;
}

/** Leaves the console for the provider's page. */
export async function startSignIn() {
  const signIn = await makeClient().sendSlowRequest<Schemas["SignIn"]>("/sign-in", {
    redirect_uri: getRedirectUri(),
  });
  const pending: PendingSignIn = { codeVerifier: signIn.code_verifier, fragment: location.hash };
  sessionStorage.setItem("pending_sign_in", JSON.stringify(pending));
  location.assign(signIn.authorization_url);
}

export const hasProviderResponse = () => new URLSearchParams(location.search).has("state");

/** Removes the provider's response from the address, and exchanges it for sessions. */
export async function finishSignIn() {
  const response = Object.fromEntries(new URLSearchParams(location.search));
  const text = sessionStorage.getItem("pending_sign_in");
  const pending = JSON.parse(text ?? "null") as PendingSignIn | null;
  sessionStorage.removeItem("pending_sign_in");
  history.replaceState(null, "", `/${pending?.fragment ?? ""}`);
  if (!pending) throw new Error("This browser tab did not start that sign-in. Sign in again.");
  return makeClient().sendSlowRequest<Schemas["SessionList"]>("/sessions", {
    redirect_uri: getRedirectUri(),
    code_verifier: pending.codeVerifier,
    response,
  });
}
