# Stacked tags, and field checks that can be corrected

## Tags

On dd4a1ec a tag was keyed by its feeder. A second crew's tag replaced the first, and removing it let
a restore energize the first crew's line. Each tag now has an id.

| Removal without an id | Verdict |
|---|---|
| Removes every tag | The same fault |
| Always refused | Safe, but breaks the documented `zomara tag F012 --remove` for no gain in the common case |
| Removes the only tag | If crew B's tag was never accepted, B's removal takes A's |
| Removes the only tag, if the same account added it | Chosen |

The request id was considered as the identity. It survives a store rollback, but it has 28 characters
and one command tags many feeders. A counter is short enough to read over a radio. A removal names the
feeder too, so a mistyped id is refused.

Additions commute, so a delayed one is no longer refused as `superseded`. The switching state's format
is 2, so that a program that would merge the tags again refuses it. Replaced tags could be rebuilt
from the audit trail, but a replacement there cannot be told from an edited note.

## Field checks

A field check logged each opening that it found under a guessed key, the last count plus 1. After a
correction the entry stayed, raised `breaker_counter_reset`, and absorbed the next real opening.

Retracting entries was rejected: the log would no longer be append-only, and every wrong check that
nobody corrects would do the same harm. The log now takes only counts that a relay has read. Openings
found on site are listed beside it until then. Nothing is lost, because a returning relay logs every
count that it finds.
