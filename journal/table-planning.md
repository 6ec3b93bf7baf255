# Orders, silent feeders and unit outputs in a table

## One version, one ranking

A cut-off relay can use one table both before and after a new order activates. A log entry that names
only the table then does not say which ranking applied. Looking it up by the entry's onset fails when the
onset was lost with the relay, and when two incidents use one table. A table therefore takes one
version number for each order that it carries.

Two orders in a table are not enough. A second price change 10 s after the first would wait for the
first to activate and take about 50 s, against a limit of 35 s. Replacing the pending order is unsafe, because
cut-off relays already hold it. Tables now carry every pending order, and orders are at least 3 s
apart, which bounds them at 13 and the delay at 34 s.

Protection and inhibits are part of the order too. Disarming such a feeder at once would leave it closed
below a cut-off relay whose table still arms it. The price is up to 35 s before a block takes effect.

## Exporting feeders

The same argument was missed for exporters, which were disarmed at once. A sweep (profile `protection`,
seed 146) found a cut-off relay with a 21 s old table opening above one. Keeping the exporter armed for
a while does not end the problem, since each such table starts the wait again. It is silent instead:
it still acts, and no new table promises that it will.

That wait applied only while some relay was silent. A relay that is cut off only inbound keeps reporting,
and two held-out scenarios broke the order that way. The age of the table that it reports now counts too.

## Silent relays across a change of leader

A new leader may never have heard a silent relay. Each stored table therefore says how long each silent
relay may still act, and the next table is planned from the stored one.

## Filtering unit telemetry

Outputs arrive once a second with 0.5% noise. The table gives the RMS error of the filtered output over
that of raw telemetry, in a Python model: 6,000 samples of a unit ramping up and down from 100 MW.
"Intervals" averages as many of the last 8 samples as keep the 1.5-sigma intervals of all shorter means
overlapping.

| Filter | Steady | 0.1 MW/s | 0.3 | 1 | 3 |
|---|---|---|---|---|---|
| Mean of 8 | 0.35 | 0.74 | 1.93 | 5.73 | 13.43 |
| Intervals | 0.40 | 0.68 | 1.19 | 1.59 | 1.70 |
| Intervals, raw if fewer than 4 overlap | 0.46 | 0.73 | 1.25 | 1.41 | 1.00 |
| The same with 6 | 0.53 | 0.78 | 1.30 | 1.01 | 1.00 |
| The same with all 8 (chosen) | 0.57 | 0.84 | 1.17 | 1.01 | 1.00 |

The plain interval filter was written first, on the guess that it would not lag. Any ramp passes for
steady over two or three samples, so it did. The chosen row has the smallest worst case. Its effect on shed
error was not measured. The table keeps the telemetry's own time, and relays allow for its age.

## Building slices

The first version allocated a message for every row before slicing. In the growth benchmark at 10,000
relays, allocation took about half of all samples. Rows are now built one at a time in one message.
Building and signing a table at that size, alternately on a loaded machine, took 23, 39 and 32 ms before,
and 19, 24 and 24 ms after. The first version took 17 ms at a quieter moment.
