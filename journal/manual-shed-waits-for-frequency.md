# A manual shed waited 30 s at 60.09 Hz

A model tester reported this as a lead. It is no bug. On the small island one feeder is 1.5 to 2.5% of the load, and raises
frequency by 0.1 to 0.3 Hz. Such a feeder opens only below 60.06 Hz, and dispatch takes that long to return there.

Ten sheds of 25 MW in virtual time all completed, with waits of up to 43 s, which `zomara restore` shows as `frequency`. Each already
peaked above the steady band, at 60.28 to 60.40 Hz, so a shorter wait would only raise that.
