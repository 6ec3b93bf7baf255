# A load step at a trip stored a wrong inertia

**Found.** An independent model tester of the decision dropped 25 MW of load at a trip. A factor of 1.24 to 1.41 was stored, and a later
loss of 50 MW shed up to 66. The fit took the unit's telemetry for the whole step.

**Fix.** The shed is a known step, so the slope after it separates an unknown step from inertia. The fit tests for one at 0, 0.2 and 0.6 s,
with the ensemble's covariance. In 180 undisturbed trips of 60 MW or more the statistic was at most 1.8 sigma, and the limit is 2.2.
Without feeder MW it missed steps of 15 MW that caused 11% of error, so the fit with feeder MW is tested too, unless that MW is itself
inconsistent. Of 144 fresh trips with steps of 4 to 25 MW, two stored an error over 4%, the larger 5.8%. All 96 undisturbed ones were measured.
One trip also raises the factor by at most 25%.

**Stored factors.** Old ones cannot be checked. A wider sigma would not help, because concentrators use a constant one. In four unit-less
losses, a factor 33% too high shed 105 to 118%, and one 20% too low shed 81 to 98%. So an old factor above 1 is ignored, and one below 1 stays.

**Cost.** A correct old factor above 1 is lost until the next trip.

**Tests.** `TripFitTest.RejectsTripWithSimultaneousLoadStep`, `Tables.OneOutlyingTripDoesNotReplaceTheInertia`,
`Tables.IgnoreAnInertiaAboveTheNameplatesThatWasStoredWithoutAStepCheck`.
