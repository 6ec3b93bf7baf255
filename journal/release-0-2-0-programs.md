# Code that only let release 0.2.0's programs run

- **Problem:** A gateway wrote each reading twice, once without the flags that a relay of 0.2.0 takes for a part of the count. A coordinator
  truncated its answer for a gateway of 0.2.0, which asked for 64 breakers and not 24.
- **Change:** Both are deleted. `write_reading` keeps every flag, which a relay of `c057425` reads correctly. A relay host of 0.2.0 is
  stopped for its upgrade.
- **Wrong guess:** That the reader's half could go too. A gateway of `c057425` still writes the flags only to the copy, and runs beside
  new relays during an online upgrade. For the same reason, frames keep their encoding and report format 2 stays.
- **Kept:** Every reader of stored data: node files, counter files, store values without a checksum, records and sweep results.
- **Tests:** `BusCompatibility.*`.
