# Outage accounting

**Problem.** Totals must be the same before and after an archive, for any period in any time zone, and a report runs on the thread that plans tables.

| Option | Result |
|---|---|
| Join the two logs for each report | Rejected on paper: 200,000 lookups in a tree for each report, and nothing survives a trim |
| The command line reads the archive files | Rejected on paper: the console and the API would be wrong |
| Store totals by quarter of an hour | Rejected on paper: other boundaries and a minimum duration become inexact, and rotating outages fill most buckets |
| A compact ledger that follows each batch; a trim stores its entries | Chosen. It costs about 45 bytes for each outage, forever |

**Fixed at the commit.** A tabled load leaves the store after 67 minutes, and a price can change, so the leader writes both into the opening's record. It also marks
a rotating outage's opening there. Passing that mark through the relay would have changed the order's format.

**Trims.** A trim deleted up to 10,000 batches of each log separately, so a closing could go before its opening. Both now stop at one time, and at about 20,000
openings, which keeps the archived outages within one transaction.

**Check.** `tools/api/check_outages.py` computes the figures from the plant's `breakers.csv`. For the 87 outages of the run in
[rotating-outages.md](rotating-outages.md), counts were equal, customer-minutes were 48,460.47 against 48,460.53, and energy 4.301 against 4.289 MWh. The largest
difference of a tariff's energy was 0.7%, from the relays' measurements of load.

**Speed.** The manual has the times. A run with 2,000,000 outages did not finish within 170 s, so that size is unmeasured.
