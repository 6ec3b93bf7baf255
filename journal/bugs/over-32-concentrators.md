# A scenario with 33 to 64 concentrators crashed its relays

- **Found by** an independent tester of the documented limits.
- **Symptom:** `zomara run` ended with "relay:37 exited with status 1". The default count did the same from 55,000 relays on.
- **Cause:** A scenario could have 64 concentrators. A process bus has slots for 32, which is also a deployment's limit.
- **Fix:** Scenarios and deployments share the limit of 32. A larger `concentrator_count` is refused with its key and line, and the default stops at 32.
- **Not chosen:** More slots. Releases share the bus's layout during an upgrade, and no deployment could use them.
- **Cost:** A study can no longer have 33 to 64 concentrators.
- **Test:** `ScenarioParser.RejectsBadSettingsWithFileLineAndCause`.
