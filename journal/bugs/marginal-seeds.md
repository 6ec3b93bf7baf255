# Three seeds that broke only after later fixes (open)

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** sweeps of 2,568 fresh scenarios at `1410219` and `d39b4de`. None has been traced. Each was repeated with its events shifted by steps of 0.1 s.

| Known failure | Seed | Broken shifts, before and after |
|---|---|---|
| `cut-off-relays-oversize-loss-in-fault` | `events_faults` 360010127 | 0 and 3 of 7, at 110 to 112%. It is probably a regression |
| `cut-off-relays-oversize-trip-after-load-drop` | `events_faults` 360030011 | 2 and 3 of 3 |
| `small-loss-at-manual-step` | `corner_cases` 360030016 | 0 and 1 of 3 |
