# The size of a loss with no unit grew for seconds

**Found by** the run at 2,000 substations, whose over-sheds came from rounds after 4 s. In seed 911000022 the size rose steadily from 107% to 126%, while its standard error stayed the same.

**Cause.** The filter fits one coefficient to the line losses, which are computed from the units' meters. A meter's noise is therefore in both the surplus and that term: 15 MW more at a large unit
is about 1 MW more of losses. The filter read each such sample as evidence for a higher coefficient, until it reached its limit after about 200 samples. That is the bias of a regression with errors in its variables.
A source that had caused large losses then seemed larger. Every grid had it.

**Fix.** The term takes its value from three samples earlier, but stays within half of the balance's noise of the present one. So it has independent noise, and still follows a trip or a shed at once.

Two other options were rejected without a run. Subtracting the expected bias needs each meter's true noise. Using the units' models in the flows fails for seconds after a swing, when the models are off.

The prior of a step's size was also 1,000 MW on any grid, which shrank an uncertain size of 3,000 MW by 5%. It is now at least the unmetered generation.

| 40 losses at 400 substations, with ideal relays | First size | Size after 9 s | Largest shed |
|---|---|---|---|
| Before | 100.9% ± 1.6 | 102.8% ± 2.7 | 108% |
| After | 100.4% ± 1.6 | 100.2% ± 1.4 | 104% |

**Limit.** The error of a unit's model lasts longer than three samples, and can still raise the coefficient.

**Test.** The scenario `series-of-losses-at-power-station`, with full wiring.
