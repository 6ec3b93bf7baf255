# A loss of 12 MW was not shed

**Found by** a harness with the plant, one tracker and ideal relays, once in 300 plain losses. Noise made its flows indistinct, and frequency stayed at 49.81 Hz,
so nothing confirmed it. A final step now counts if the flows, the balance and the course of frequency agree on over 7.5 MW.
Test: `DeficitTracker.CountsALastingLossWhoseFlowsAreIndistinct`.
