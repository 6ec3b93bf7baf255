# An interlock stays unmet after a field check

**Found by** the browser test `outage.test.ts`, in 2 of 16 runs. One interlock was still unmet 60 s after a field check that followed a unit's start.

**State.** Open, and not traced. A guess is that [a detected fall](masked-fall.md) voids the check.

**Test.** That test skips as an expected failure when this shows, and prints the page. Restore its assertion with the fix.
