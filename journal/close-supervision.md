# Telling a local opening from a simultaneous trip

**Problem.** A crew or a protection that opened a breaker within 0.16 s of its trip was logged as that trip, and `restore --all` closed it.
[local-opening-after-trip.md](bugs/local-opening-after-trip.md) shows that the contacts, the counter and the load cannot separate the two.

| Option | Wrong closings | Cost |
|---|---|---|
| A narrower or learned window | Remain, at another instant | None |
| Look for a fault in the samples | Remain for every crew | Feeders near any sag need names |
| Optional inputs, and the old behaviour without them | Remain by default | None |
| Required inputs | None | Every existing `points.csv` is refused |
| **Optional inputs, and restore by name without them** | None | `restore --all` skips a feeder until its row has both columns |

The last was chosen. `remote_point` is on in the safe state, so a dead input blocks closing. Many breakers have the selector and the lockout
in series with the remote close circuit, and no input for them; `interlocked` declares that.

In the exploration, with both inputs no history closes a locally opened breaker, apart from an opening after the last possible poll. Ignoring
the inputs, or assuming them where there are none, is found.

Five expected failures asked for opposite answers to identical inputs. They now assert the answer that is given, and that it never
names a trip as the cause. The log can still be wrong in those cases, so the README keeps one row for them.
