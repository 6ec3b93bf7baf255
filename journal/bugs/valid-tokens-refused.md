# Valid JWTs were refused after a key rotation, or an error at the key set's URL

**Found by** an independent tester of the clients.

**Symptom.** After a rotation, 12 of 12 requests with a body of 17,000 bytes got 401, and no key was fetched. One response of `{"error": "maintenance"}` with status 200 invalidated every JWT.

**Cause.** A large request is refused at its header, before the code that fetches a new key. An object with no `keys` was stored as an empty key set.

**Fix.** The lookup of an account wakes the refresh thread if the key is unknown. A key set needs a `keys` array; an empty one still withdraws every key.

**Still open.** Large requests get 401 until that fetch ends (`KnownIssueLargeRequest`). Reading their bodies first would let anyone send large bodies, and the header check cannot wait.

**Cost.** None. Fetches keep their minimum interval.

**Tests.** `OidcServiceTest.AccountLookupFetchesANewKey`, `Oidc.ErrorObjectDoesNotReplaceTheKeys`.
