# A resumed relay reported the load from before its pause

**Found by** an independent model tester of the shed: 46 relays were paused for 9 s while their load rose by 30%, and resumed 0.5 s before a trip, which shed 115%.

**Cause.** The relay's mean of its load continued across the gap, and was reported as current. It needs about 1 s to follow a step.

**Fix.** The mean begins again after a gap of over 2 s. Of 20 studies that resume from 0.75 s before the trip to 0.2 s after it, 6 broke before and none after.

**First try.** It began at once. Another model tester resumed the relays inside a line fault, whose samples then made up the mean, and a trip shed 82%.
It now begins at the first normal voltage.

**Tests.** `ForgetsTheLoadFromBeforeAPause` and `DoesNotBeginAgainInALineFault`.
