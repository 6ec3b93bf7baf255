# An upgrade from 0.2.0 invented log entries

- **Found by** an independent model tester of the operator's tools, on real processes. No release had the bug.
- **Symptom:** `apply` restarts a host's gateways before its relays. The 0.2.0 relays then logged up to 200,000 openings that never happened.
- **Cause:** Four new flags took bits 26 to 29 of a reading's breaker field, which 0.2.0 reads as a part of the count.
- **Fix:** A gateway writes them in a copy of the reading, in its host's unused second lane, with a stamp that 0.2.0 ignores. The plant's one flag is the sign of
  an open feeder's zero load. A source of 0.2.0 writes neither, which reads as no flag.
- **Rejected:** A new layout version. Every host would have to stop, and a gateway that crashed after the package's installation could not restart.
- **The other formats,** by reading: the command's new field was the zero half of a wider one; the report's layout is unchanged, and 0.2.0
  ignores its new alarm bits; protobuf fields were only added; the concentrators' update has a new number, so each release ignores the other's.
- **Cost:** One more slot to read for each breaker. A simulated opening's flag ends when the breaker closes. Until it restarts, a 0.2.0 relay lacks the checks that the flags give.
- **Tests:** `BusCompatibility`.
