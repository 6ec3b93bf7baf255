# When a spontaneous PMU's configuration is still valid

**STAT bit 10.** Either edge of the bit discarded the configuration. A PMU that sent its new CFG-2 frame and then cleared the bit lost
both, and its substation was blind for a minute. A recording of 500 frames gave 100 samples, and now gives 500.

| Option | Result |
|---|---|
| Accept any edge that follows a CFG-2 frame | A periodic repeat of the old frame would cover the change |
| Accept only a frame that differs from the previous one | Chosen. CFGCNT changes with every configuration |
| Discard at the rise too | Blind for the whole minute of notice, in the 2011 edition |
| Follow the edition in the frame's SYNC field | Chosen. Values that jump at the rise still wait, in case the PMU follows the other edition |

**A silence.** The permitted change of a value grew with the silence, from 10% to 30%, because loads move. That was backwards: a load that
moves can hide a change of scale, so the permitted change must shrink. It is now 10% less 0.25% for each second, which bounds an unnoticed error by the
tolerance of a shed. After 40 s nothing is proven, and the stream waits for up to a minute. Waiting after every silence of 2 s would remove
the last 10%, but would blind a substation after each short network outage.
