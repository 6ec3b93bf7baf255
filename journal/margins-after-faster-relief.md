# Five studies that became worse with faster relief

Each was bisected from `9ae34152`, and then rerun with other values of `seed`, which changes the noise and the random relays. None is fixed.

| Study | First bad commit | Before | After | Other seeds |
|---|---|---|---|---|
| `two-trips-in-deep-fault`, basic | Replace a relay at once if a neighbour reports it stopped | Four units trip; nadir 47.69 Hz | Blackout | 6: no collapse in either, nadirs within 0.02 Hz |
| `loss-at-paused-station-passes-for-trip` | Confirm a trip at a failed station by the unit's last Mvar | 48.820 Hz | 48.769 Hz | 6: 3 broken before, 4 after. The fourth sheds 82%, from 92% |
| `shielded-bus-refuses-round-for-second-trip`, basic | Confirm a trip with no meter by its Mvar and its size too | One relay opens 60 ms late | It stays closed | 6: none broken in either |
| `cut-off-relays-in-sag-take-shed-for-return`, basic | Keep the meters' noise out of the line losses' coefficient | The relay opens | It stays closed | 24: 17 broken before, 19 after |
| `false-trip-at-split-in-surplus-island`, full | The same | 50.931 Hz | 51.012 Hz | 6: none broken; five peaks equal, one 0.024 Hz higher |

## Causes

1. Both versions shed 257 MW for 220, and units trip at 52 Hz. With 4 MW opened 0.4 s earlier, G02 trips a sample sooner and G11 trips instead of G13. Undervoltage then blocks relays,
   whose last level is above `maximum_hz`, so they refuse every round for 0.6 s. The remaining feeders are also too few for the loss.
2. A source of 146 MW passes for the trip of a unit of 80 MW, and relief takes 2 s in both versions. Most of the first top-up now comes 0.1 s later. Why it does was not traced.
3. The round is a sample earlier. It expires while the relay's own evidence allows 81 of the 96 MW that it adds. It reserves no load, so the relay cannot follow it as a missed round.
4. The relay sizes the loss, but it follows a sag and may be a return. Some of the fleet's openings moved by a sample. The threshold that this crosses was not traced.
5. The other unit's trip is a sample later, and the runback of the unit with the false trip 0.1 s later. The threshold was not traced.

## What failed

"Follow a trip's round while it blocks a relay above the maximum frequency" was committed and reverted. In the first study every relay then opened in order, but the grid still collapsed.
Of 97 studies of splits and over-frequency, one exposed [a crash](bugs/gap-location-read-a-missing-sample.md).
It changed only ones that collapse, and prevented no collapse. Four lost all their inversions and three had fewer.
But `large-generation-returns` gained 90 inversions, and `line-trip-slips-poles` an over-shed of 11 MW, both with full wiring.
