# Corrected nameplates were scaled by the old factor

An independent model tester corrected `inertia_h_s` after a trip had measured 1.36, and 126% of a later loss was shed. The stored factor did not
say which nameplates it referred to. The record now lists them, and the factor moves towards 1 as far as they have moved towards the measurement.
A changed reactance discards the factor on reactances. Tests: `Tables.DoNotScaleCorrectedNameplatesAgain`, `StoredInertia`.
