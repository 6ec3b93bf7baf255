# A manual opening counted as automatic once its feeder was ordered again

**Found.** An independent model tester of the records saw one `frequency_not_steady` after 66 steady seconds, with
relays that could not write.

**Cause.** Only the order explains an opening whose cause is not logged, and the next order for that feeder replaced it.

**Fix.** Orders are kept by feeder and operation count.

**Tests.** `Attribution.OpeningStaysManualWhenItsFeederIsOrderedAgain`.
