# The C37.118 output stayed off after its port was taken

An independent model reader of the code found it. A concentrator that could not bind the port at its start logged one
error and never tried again, so a port that an exiting process still held cost the output until the next restart.

`PhasorServer::publish_reports` now retries once a second. Test: `PhasorTest.ListensOnceItsPortIsFree`.
