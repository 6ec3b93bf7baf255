# A loss of 12 MW is not shed (open)

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a harness with the plant, one tracker and ideal relays, once in 800 plain losses. Noise made its flows indistinct, and frequency stayed at 49.81 Hz,
so nothing confirmed it. Test: `KnownIssueDeficitTracker`.

**Tried and undone.** A final step counted if the flows, the balance and the course of frequency agreed on over 7.5 MW. An independent model tester then
opened feeders with two load switchings of 5 MW, in 8 of 12 studies (scenario `two-switchings-open-nothing`). Requiring one distinct bus
missed the loss again.

**Fixed from 13 MW.** A final step counts if its flow is over 7.5 MW, and the balance and the course of frequency are both a standard deviation above
11 MW, which two switchings are not. Test: `CountsALastingIndistinctLossBeyondTwoLoadSwitchings`. A smaller loss is still missed.
