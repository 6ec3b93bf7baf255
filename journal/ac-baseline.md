# The AC baseline

Commit `f4b4ab3` is the first at which the four acceptance scenarios were run with 460 real relay processes on the AC plant and
all passed the independent checker. Each ran once. Its adaptive scheme behaves as that of `bbe9ea6`.

| Scenario | Loss, MW | Shed, MW | Nadir, Hz | Relief, ms |
|---|---|---|---|---|
| `largest-unit-trip` | 170.0 | 168.7 | 49.59 | 149 |
| `back-to-back-storm` | 170.0, 111.5 | 278.3 | 49.38 | 165, 259 |
| `network-blackout` | 170.0 | 167.8 | 49.37 | 277 |
| `stale-arming` | 169.7 | 169.4 | 49.63 | 138 |
