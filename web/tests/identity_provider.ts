import { generateKeyPairSync, randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import Provider, { type JWK } from "oidc-provider";
import { onTestFinished } from "vitest";
import { API_AUDIENCE, CLIENT_SECRET } from "./stand_in";

export interface Person {
  preferred_username: string;
  groups: string[];
}

/** Replaces the package's development pages, which load a font from another host. */
const LOGIN_PAGE =
  '<form method="post"><input name="login" aria-label="Login"><button>Log in</button></form>';

function makeProvider(issuer: string, redirectUris: string[], people: Record<string, Person>) {
  const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  return new Provider(issuer, {
    jwks: { keys: [{ ...privateKey.export({ format: "jwk" }), kid: randomUUID() } as JWK] },
    cookies: { keys: ["test"] },
    clients: [
      { client_id: "zomara", client_secret: CLIENT_SECRET, redirect_uris: redirectUris },
      {
        client_id: "reporting",
        client_secret: "reporting",
        grant_types: ["client_credentials"],
        response_types: [],
      },
    ],
    pkce: { required: () => true },
    claims: { openid: ["sub"], profile: ["preferred_username", "groups"] },
    findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, ...people[sub] }) }),
    extraTokenClaims: () => ({ groups: ["viewers"] }),
    ttl: {
      AccessToken: 60,
      ClientCredentials: 60,
      IdToken: 60,
      Interaction: 60,
      Grant: 60,
      Session: 60,
    },
    features: {
      devInteractions: { enabled: false },
      clientCredentials: { enabled: true },
      resourceIndicators: {
        enabled: true,
        getResourceServerInfo: (_, audience) => ({ audience, scope: "", accessTokenFormat: "jwt" }),
      },
    },
  });
}

function makeListener(provider: Provider): RequestListener {
  const callback = provider.callback();
  return (request, response) => {
    if (!request.url!.startsWith("/interaction/")) return void callback(request, response);
    if (request.method === "GET")
      return void response.writeHead(200, { "Content-Type": "text/html" }).end(LOGIN_PAGE);
    void text(request).then(async (body) => {
      const accountId = new URLSearchParams(body).get("login")!;
      const grant = new provider.Grant({ accountId, clientId: "zomara" });
      grant.addOIDCScope("openid profile");
      const consent = { grantId: await grant.save() };
      await provider.interactionFinished(request, response, { login: { accountId }, consent });
    });
  };
}

/** Listens on loopback until the current test ends. It answers nothing before `restart`. */
export async function startIdentityProvider(people: Record<string, Person>) {
  let listener: RequestListener | undefined;
  const server = createServer((request, response) => listener?.(request, response));
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => server.close().closeAllConnections());
  const issuer = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return {
    issuer,
    /** Serves with a new signing key, and withdraws the previous one. */
    restart: (redirectUris: string[]) =>
      void (listener = makeListener(makeProvider(issuer, redirectUris, people))),
    /** Accepts connections, and answers no request. */
    pause: () => void (listener = undefined),
    requestAccessToken: async (resource = API_AUDIENCE) => {
      const response = await fetch(`${issuer}/token`, {
        method: "POST",
        headers: { Authorization: `Basic ${btoa("reporting:reporting")}` },
        body: new URLSearchParams({ grant_type: "client_credentials", resource }),
      });
      return ((await response.json()) as { access_token: string }).access_token;
    },
  };
}
