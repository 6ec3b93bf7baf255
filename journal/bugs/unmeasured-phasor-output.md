# The C37.118 output sent lost values as 0 Hz

An independent model tester of the devices stopped a PMU and received valid-looking readings of 0 and 30 Hz. Relays report a missing value
as 0, and the output used and interpolated it. It now counts as missing. Test: `FlagsUnmeasuredFrequencyAsMissing`.
