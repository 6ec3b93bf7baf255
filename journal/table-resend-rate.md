# Table resends amplified an overload

The developers saw it at 50,000 relays. Each concentrator resent a missed table five times, so an overloaded network got six times the traffic.
It now resends to at most half of its shard for each table, in turn. Test: `LimitsTheRateOfResendsAndStillReachesEveryRelay`.
