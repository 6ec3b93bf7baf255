# A loss in a short outage of the process bus was shed out of order

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the developers, in a study of two trips. The second trip was blamed, but the order broke before it.

**Cause.** A concentrator treats 3 missing frames as an outage, and withholds its summaries so that relays decide alone. A relay took only a gap of over
7 samples for a reason to wait. After a gap between the two, relays fitted a jump that they had not seen, and each opened on its own size.

**Fix.** After a gap of 3 samples, a relay acts on neither a signature nor its deadline. Its rules for a fast fall still apply. A relay with no table of the last 2 s
is unchanged, because no concentrator will act for it.

| Order broken | Before | After |
|---|---|---|
| The scenario at 7 times | 7 | 0 |
| 16 single losses in an outage of 60 to 250 ms | 3 | 1 |

**Failed attempts.** Ignoring only a signature whose onset is in the gap fixed 1 of those 3 and not the scenario. Waiting until 49.19 Hz, as after a longer gap, fixed all 3.
But a relay with a dropout and no concentrator then opened 0.2 s after its deadline, in `FieldEvents.OpenInTimeOnALossThatMatchesNoSignature`. It has the same inputs.

**Cost.** Such a loss is relieved when the concentrators' hold ends, after up to 1.8 s. The scenario's nadir fell from about 49.5 Hz to between 49.0 and 49.4 Hz.

**Tests.** Scenario `two-trips-after-process-bus-outage`; known failure `largest-trip-in-short-bus-outage`.
