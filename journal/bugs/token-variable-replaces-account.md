# `$ZOMARA_TOKEN` silently replaced the local account of `--config`

**Found by** an independent tester of the clients.

**Symptom.** With bob's session exported, `zomara tag --config ana.toml` added a tag by bob. After the session's expiry it demanded a sign-in, during an outage of the provider (2 of 2).

**Cause.** `load_credentials` preferred the variable to any file.

**Fix.** Two different tokens are an error that names the variable. Preferring the file would silently change the account of those who rely on the variable.

**Cost.** The variable now needs a file with no token, such as `oidc.toml`.

**Test.** `Credentials.TokenVariableDoesNotReplaceALocalAccount`.
