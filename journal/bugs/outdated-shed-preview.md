# A shed opened other feeders than its preview

An independent model tester of the console found it in Chromium, on the stand-in.

A unit tripped while the dialog was open. It still said 82 customers, and 4,609 were disconnected. The preview was read
once, and the command carried only its MW.

The command now carries `previewed_feeders`, and the leader refuses it if others would open. Refreshing the dialog was
rejected: a retry can arrive much later, and figures would change under the pointer. One added feeder is allowed, or load
noise at the last rank would refuse emergency sheds. The cost is a new request key, which an old leader rejects.

Tests: `Handlers.ShedIsRefusedIfItWouldOpenFeedersOutsideItsPreview`, and `checkOutdatedPreview` on a real cluster.
