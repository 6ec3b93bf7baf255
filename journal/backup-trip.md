# Backup trip

## Problem

Only a feeder's own relay could open it. The fleet had to wait for a silent relay, because it might be cut off and about to
act. With the 46 cheapest relays failed, relief of a unit's trip took 658 ms, against 140 ms with none.

## Design

Every relay holds its substation's rows and trips each feeder that a round covers. [docs/backup-trip.md](../docs/backup-trip.md)
has the rules. Three choices needed measurement.

### Which neighbour's estimate opens a feeder with no network

Cut-off relays get nothing from the station bus, so they cannot agree by message. The agreement is therefore counted in front
of the trip coil (`TripVoter`). These are 100 `blackout` scenarios from seed 910100000. The ratio is that of the amount to the
lower quartile of a relay's estimate. The last three rows have other noise than the first five.

| A feeder opens on | Ratio | Broken | Median shed error | Relief of a loss with no unit, p50 |
|---|---|---|---|---|
| Its own relay alone | 1.07 | 3 | -1.5% | 518 ms |
| Also half of its neighbours | 1.07 | 4 | +4.6% | 380 ms |
| The same | 1.02 | 2 | +2.4% | 383 ms |
| The same | 1.00 | 4 | +1.6% | 383 ms |
| Also any two neighbours | 1.02 | 3 | +2.5% | 379 ms |
| Two neighbours, once its relay's watchdog has expired (chosen) | 1.07 | 3 | +4.3% | 383 ms |
| The same | 1.035 | 2 | +2.9% | 386 ms |
| The same | 1.00 | 4 | +1.6% | 476 ms |

- **Wrong guess: a majority is needed against bias.** Two votes and a majority gave the same error. The relays of one bus share
  nearly all of theirs.
- **The majority failed on `blackout-after-load-rises`,** at 111%. The cheap feeders' load had risen by 25%, and their relays
  had reduced their amounts. Their neighbours had not, and outvoted them. The watchdog keeps a running relay's decision its own: 96%.
- **Wrong guess: the ratio must fall once failed relays shed too.** On 200 fresh scenarios from 910400000, 5 broke at 1.00, the same
  5 at 1.07, and 5 without backup trip. The lower ratio doubled the p99 of relief, so the ratio stays.

### The over-sheds with no network

Three were traced, and none comes from a backup command as such. In one, the relays' first amount was 113% of the loss. In two,
top-ups and recovery added to a nearly complete cut. Without backup trip, the failed tenth of the relays hides such an error, and
causes under-sheds instead. Of those 200 scenarios, 4 over-shed and 1 under-shed with backup trip, and the reverse without.
The remedy is a better estimate in the relay.

### Rows that span slices

Sending each relay every slice would grow with the square of a substation's size. Relays pass their slices on over the station
bus instead. If all the relays of one slice have failed, nobody would, so a concentrator sends two more copies of each slice.
Summaries use the same bus. That gain was not measured by itself: one connected relay already opens its whole substation.

## Results

Seeds from 920000000, with unit meters. Relief is p50/p90/p99 in ms for losses of 100 MW or more. With so few losses, p99 is the maximum.

| Profile | Scenarios | Broken, off | On | Units, off | On | Other losses, off | On |
|---|---|---|---|---|---|---|---|
| `relief` | 80 | 1 | 0 | 140/154/346 | 139/146/176 | 410/1,295/1,321 | 247/375/604 |
| `relief_cheapest` | 40 | 0 | 0 | 658/665/670 | 141/147/152 | 665/669/669 | 250/713/713 |
| `relief_blackout` | 50 | 1 | 0 | 296/462/3,621 | 279/309/377 | 382/never/never | 379/509/509 |
| `protection` | 100 | 3 | 1 | 480/654/654 | 188/221/221 | 378/912/912 | 374/1,295/1,295 |
| `cut_off` | 100 | 7 | 6 | 330/3,792/5,657 | 292/1,214/5,046 | 1,328/never/never | 566/never/never |
| `faults` | 30 | 1 | 1 | | | 401/never/never | 397/never/never |

On real processes, G01 tripped with the 46 cheapest relays crashed, paused or isolated. Relief took 164 ms in both runs with
backup trip, and 2,045 ms in one without. With 31 failed and no network it took 280 ms. The 460 relays used 0.656 cores against 0.657.

## What else failed

- Keeping a dead relay's row `silent` made restore wait 28 s after each step, for a table that nobody held. Such a row now has no
  remaining time, which tells the two cases apart.
- The masks first had a new report format for every deployment, so a rolling update lost all reports. Concentrators now take both.
- A node's file omits default options, so a default of true would have turned backup trip on for real devices with an update.
- **Open:** `load-ramps-down-on-cut-off-relays` sheds 89% with backup trip. The round counts tabled loads that have fallen by 30%, and
  the concentrators do not complete a unit's trip from the balance. Without backup trip, the relays see no fleet and top up alone.
