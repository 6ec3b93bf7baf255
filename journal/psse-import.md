# Importing PSS/E cases

## Problem

Utilities keep their grid as RAW and DYR files, and only MATPOWER cases, which have no dynamics, could be imported. The plant has
one exciter (SEXS) and one governor (a droop and two lags), and the nodes' playback depends on exactly those.

## Design

Both formats parse to one `PowerFlowCase`, so islands, balancing, feeders and the output exist once. A dynamic model is a row of
parameter names, and one reduction serves each kind. Field positions were checked against the ANDES cases (versions 32 and 33), 85
test files of PowSyBl (32, 33 and 35) and the mappings of PowerSystems.jl. No real file of version 34 was found, and DEGOV1's order was not checked against any file.

## The governor

The nadir in mHz after a trip with no shed, by the method of [the manual](../docs/import.md#compared-with-andes):

| Reduction | IEEE 14, `G2-1` | Kundur, `G2-1` | NPCC, `G86-1` |
|---|---|---|---|
| ANDES | 383 | 1,516 | 100 |
| The case's droop, two lags fitted over 10 s | 557 | 3,921 | 218 |
| Gain fitted too, errors weighted by exp(-t / 1 s), and D added to the gain | 462 | 1,652 | 137 |
| The same with 2 s (kept) | 434 | 1,888 | 137 |
| The same with 4 s | 466 | 2,175 | 137 |
| 2 s, and equivalents keep their inertia | 434 | 1,887 | 132 |

- Keeping the droop looked right, since users would recognize it. But two lags have no lead, and the fit then drops a turbine's
  fast third, which is what arrests a fall. The fitted gain is too low after about 5 s instead: 393 against 285 mHz at 10 s.
- A machine's D acts on the deviation from nominal speed, and the plant's only on swings. NPCC's equivalents get most of their response from it.
- Their H of up to 1,000 s was clamped to 100. Raising the rating instead moved NPCC's fall at 0.5 s from 49 to 39 mHz, against 37.
- A lead in the plant's governor would be exact for TGOV1. It was not tried, because it changes the model on the wire and the playback.

## What failed

- WECC's import swings where ANDES does not. Keeping its series capacitors cut the largest error from 285 to 146 mHz for one trip,
  and raised it from 13 to 38 for another. The voltage schedule and the missing stabilizers are the likely causes; neither was isolated.
- ANDES did not solve the Nordic 44 power flow, nor two large WECC trips, so those have no comparison.
- Of 600 files with random fields replaced, none crashed or hung the import.

## A second engineer's trial

Public cases that the importer had not seen (ACTIVSg2000, two 240-bus WECC cases, Nordic 44 and about 130 RAW files), and damaged copies of one.

| Input | Before | Now |
|---|---|---|
| A record with no closing slash, or CR line ends | The following models were lost without a message | An error with both lines; CR ends a line |
| GENTPJ1, or another unconverted machine | The unit's exciter and governor were discarded too | GENTPJ is converted; others keep their controls |
| DERA1, or a vendor's inverter | A steam unit with inertia | An inverter |
| ESST4B with no `KIR`, or with `KG` | A wrong transient gain | The gain of the closed field loop |
| ACTIVSg2000, over the limit of buses | Refused after 5.7 s of fitting | Refused in 0.1 s |

Its part with 786 buses and 248 units imports in 3.4 s. GENTPJ's parameter order was checked against two other readers, and no real file.
