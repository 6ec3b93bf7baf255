# A unit's second trip replaced its first in the incident

An independent model tester of clients' records tripped one unit at 50 MW, restarted it and tripped it at 19 MW. The
incident listed 19 MW twice, because merging two copies of an incident matched losses by unit alone.

Two losses are now one trip only if their telemetry intervals overlap, or if their outputs are equal, which is what a
lagging source produces. Test: `IncidentRecording.KeepsBothTripsOfOneUnit`.
