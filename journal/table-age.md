# Three ways in which a table was older than it seemed

## A suspend

After an emulated 90 s suspend, 14 relays opened on a 99 s old table: `CLOCK_MONOTONIC` stops. `CLOCK_BOOTTIME` alone would miss a frozen
virtual machine, where every local clock stops. Ageing by the sample clock alone would trust a source that may step back. Relays and
coordinators now use the boot clock plus every forward step of the sample clock above 100 ms, so an error only expires a table early.

On a running cluster with the store paused, we stepped the source's clock by 30 s, which is what a frozen host sees. All 460 relays were on
fixed stages when we looked, 5 s later. A real suspend was not tried; a unit test shifts the boot clock.

## A held load

The load filter held its value for 5 s after any voltage change above 0.1%, 20 s in a sag and for ever with a dead sensor.

| Option | Result |
|---|---|
| Report the age, and keep the hold | Rejected on paper. Some substation switches every 1.5 s, so every table would be 5 s old and last 23 s, against the promised 25. |
| Never hold, and correct for voltage | Rejected on paper. A line fault would put several percent of error into the next table. |
| Hold for at most 1 s beyond a 2% deviation, report that age, and otherwise correct | Kept. With constant-impedance load and an 8% dip, the error stays under 2%. |

After 1 s without a usable sample the relay first reported no load. That disarmed healthy feeders in a supply interruption, which breaks
promise 3. It now reports the true age, and the planner keeps the feeder armed with the estimate that it uses for an unheard one.

## Restarts of the source

The plant saved a time 10 s ahead and always started from it, so six restarts gained 39 s. It now continues the clock that its host or a bridge
kept. Without one it waits for the saved time, now 2 s ahead. After four restarts by SIGKILL, the newest sample was 12 ms behind the wall clock.
