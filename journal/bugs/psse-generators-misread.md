# The PSS/E import misread five kinds of generator, and refused an apostrophe

**Found by** an independent tester of the file formats. With the first, `validate` called an uncovered trip covered.

| Symptom | Cause | Fix | Test of `PsseImport` |
|---|---|---|---|
| A machine at a bus with `IDE` 1 was online: 760 MW s for 440 | Only `STAT` was read | It is offline, with a note | `GeneratorAtALoadBusIsOffline` |
| A unit with `BASLOD` 2 could add 36 MW | The field was skipped | 1 and 2 give no primary response | `BaseLoadedUnitHasNoPrimaryResponse` |
| An inverter with a `PT` of 0 had inertia | The test for a condenser preceded the type | An inverter's type comes first, also for MATPOWER | `InverterWithNoCapacityHasNoInertia` |
| A pump's 20 MW was lost, and every trip was a quarter smaller | `PG` was raised to 0 | It is load at the bus. The machine keeps its inertia, and has no response | `PumpIsLoad` |
| WESGOV, H6E and IEESGOD gave no response | They had no prefix in the table of models | Nine more prefixes | `UnconvertedLibraryGovernorIsTypical` |
| `'KING''S BAY'` refused the file | A string ended at the first quotation mark | A doubled one is text | `DoubledApostropheIsPartOfAName` |

The three sample cases had the first fault themselves: their wind farm was at a bus of type 1. That bus now has type 2, and no expected value changed.

**Cost.** A case whose writer meant a machine at a load bus to run needs `IDE` 2; `defaults.txt` names each. A governor that the table lacks is still omitted, and listed.
