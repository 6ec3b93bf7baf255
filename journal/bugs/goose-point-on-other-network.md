# A GOOSE point was subscribed on a network that the gateway is not on

**Found by** an independent tester of the formats, with `zomara init`.

**Symptom.** A device published its position on the process bus and on the station bus. The gateway subscribed to the process
bus's control block, whose frames could not reach it.

**Cause.** The import took the first block with the point and its quality, and never read a block's `SubNetwork`.

**Fix.** It prefers a block on a `SubNetwork` that has an IED of Zomara. A block elsewhere is still used if there is no other,
since a file need not describe every bridge between networks.

**Test.** `ScdImportTest.SubscribesToAPointOnTheGatewaysSubnetwork`.
