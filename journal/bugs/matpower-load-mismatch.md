# Imports lost load or were refused

An independent model tester of the commands and input files found it with the released programs.

A slack generator with no PG or PMAX became a condenser, so `case4gs` exited 0 with 63% of its load. It now supplies the
remainder, and any mismatch over 10% exits 1. Uneven feeder sizes took `case145` over the limit of 1,000 MW, so such a bus
is now split evenly. Tests: the last two of `MatpowerImport`.
