# A large load drop after a correct shed causes an over-frequency

**Found by** a sweep, seed 150000002. 63 MW of load drops 1.6 s after a trip of 110 MW, and frequency reaches 51.37 Hz. Alone, the drop reaches 50.90 Hz.

**Cause.** Until the drop, no input differs from a plain trip, which is shed in 145 ms. After it only a reclosing would help, and promise 5 forbids that.

**Attempt.** Part of every cut was postponed for 2.2 s, the time in which a load step still changes the net deficit.

| Postponed | Highest frequency |
|---|---|
| Nothing | 51.37 Hz |
| 9%, all that the tolerance allows | 51.11 Hz |
| 25% | Within the limit; the nadir falls from 49.73 to 49.52 Hz |

It was not kept. Every loss would be relieved after 2.2 s with a lower nadir, and a slightly larger drop passes 51 Hz with no shed at all.

**Test.** Known failure `large-load-drop-after-shed`.
