# Sign-in with OpenID Connect

A control room needs named people in the audit trail. It must not lose its consoles when the office's identity provider fails, which is likeliest in a blackout.

| Question | Option | Result |
|---|---|---|
| Who talks to the provider | The browser | Rejected on paper: the console's Content-Security-Policy would have to admit endpoints that only discovery reveals, and the command line would need a second implementation |
| | The coordinators | Chosen. One relying party serves the console and `zomara sign-in` |
| What a session is | The provider's token, refreshed | Rejected on paper: such tokens last minutes, so an outage of the provider would sign every operator out |
| | A record in the store | Rejected on paper: views work with no store majority, and sessions would not. It would permit revocation |
| | A token under a shared key | Rejected on paper: one more secret to distribute and rotate |
| | A token under the coordinator's Ed25519 key | Chosen. Peers have the public keys already, and a key rotation revokes sessions. The cost is that one session cannot be revoked |
| Where a sign-in's state is | In a coordinator | Rejected: the return from the provider can reach another one |
| | Nowhere | Chosen. `state` and `nonce` are hashes of the PKCE verifier, which only the client keeps |
| JOSE library in Debian 12 | libjwt 1.10, cpp-jwt 1.4 | Not tried: they take PEM keys, so we would convert JWKs ourselves |
| | rhonabwy 1.1 | Not tried: it brings GnuTLS and a second libcurl |
| | cjose 0.6.2 | Chosen. It imports JWKs, needs only OpenSSL and Jansson, and has had updates in Debian 12 |
| Where requests wait for the provider | The API's queue for slow reads | Rejected: a hung provider would delay what-if simulations |
| | Up to 16 threads in front of the API | Chosen. Concurrent fetches of the keys are shared, and so is a failure, so that timeouts do not add up |

The HTTP server's thread verifies a token and caches the result for 2 s. The coordinator's thread, which plans tables, normally only looks it up.

On the built-in grid, with real processes on 4 cores and a provider that accepts connections and never answers, 40 clients repeated sign-ins at one coordinator.
Its views took 2.1 ms at the median and 15 ms at most, against 1.7 and 8.5 ms without them (200 requests each, one run).

An approver was compared with the proposer by name. A provider's user name can change, and one person can hold both roles, so the audit entry now
stores `sub`. The browser test renames the proposer between the two steps.

The command line's client tries every coordinator after status 401. That would send a single-use code three times and hide the first error behind
`invalid_grant`, so `zomara sign-in` stops at the first refusal.

`prompt=login` is always sent. Otherwise the next person at a shared console would be signed in as the last one.
