# The web console

The console must stay smooth at 10,000 relays, never present old data as current, and never send a
command twice.

## Design

These alternatives were rejected by reasoning, not measured.

| Choice | Alternative | Reason |
|---|---|---|
| Poll the HTTP API | Server-sent events | A paused coordinator keeps a stream open, so the client needs a timeout anyway. Polling adds no server state. |
| Request only the rows near the viewport | Fetch the whole table | Reads share the coordinator's thread with table planning. |
| Preact | Direct DOM updates | Keyed updates keep focus and clicks on their row while data changes twice a second, and strings are always text. The bundle is 112 kB with uPlot. |
| Bundle in the build directory | One `web/dist` | Release and sanitizer builds would race in `npm ci`. The build's 17 packages install in 2 s from npm's cache. |
| Age from `time_s - as_of_s` plus monotonic time since the request | The browser's wall clock | The sample clock and a workstation's clock need not agree. The mocks are years apart to test it. |

## Scrolling

We assumed that virtualization alone would be smooth. It made the cost independent of the fleet, but
scrolling still ran at about 30 frames a second with only 400 relays. At 2,000 pixels a second a
row entered the table in every frame, and the main thread was saturated.

Four builds at 10,000 relays, timed alternately with `npm --prefix web run benchmark` on a machine
under heavy and varying load. 300 frames is the maximum.

| Build | Frames in 5 s | Main thread busy, % |
|---|---|---|
| Rendered range follows every row | 134, 214, 185 | 98, 98, 97 |
| Opaque background and `will-change: scroll-position` only | 198, 244, 260 | 99, 96, 94 |
| Range moves in steps of 6 rows only | 216, 279, 233 | 80, 63, 74 |
| Both (chosen) | 282, 286, 259 | 54, 52, 65 |

## Defects that only screenshots showed

- With every coordinator paused, "Are we covered?" still said yes beside its stale mark, and the
  table's age stood still. The answer is now "Unknown", and the age advances.
- Fixed column widths truncated the preview's numbers to "111.2 → 11…". Only virtualized tables
  have a fixed layout now.
- A history of one point made uPlot choose an axis of years. The series now has every minute of the
  period, which also shows missing minutes as gaps.
- A tile showed 577 MW sheddable while the preview said 524 MW armed, with 33 relays silent. It
  overstated coverage, so it shows the table's age instead.

## Toolchain

Vite 6, Vitest 3 and ESLint 9 support Debian 12's Node.js 18.20 and npm 9.2. In a clean Debian root
file system the bundle was byte-identical to that of Node.js 20. Vitest did not exit there until
`/proc` was mounted.
