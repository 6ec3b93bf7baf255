# Large generation that returns after a fault (open)

**Found by** the lead developer's `events_extreme` sweep: 80 to 140 MW stops in a fault, 60 to 100 MW is shed, and its return takes frequency to 51 or 52 Hz.

Until the return, every node sees what it sees for a lasting loss, for which 48.8 Hz is promised. With 130 MW and 110 MW s/Hz, frequency is at
49.3 Hz when breakers open. Staying above 48.9 Hz until the hold ends then needs about 90 MW. Only a restore may close breakers.

**Tried.** Postponing all that frequency allows, instead of 17%. In a harness with the plant, one tracker and ideal relays, 17 of 150 `events_extreme` scenarios
broke either way, with 5 collapses instead of 6. Lasting losses in a fault, which are promised, broke in 27 of 600 instead of 25. Not adopted.
Known failure: `large-generation-returns`.
