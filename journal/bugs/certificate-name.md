# A host's new DNS name was missing from its certificates

**Found by** an independent model tester of the operator's tools, as a hostname mismatch.

**Cause.** A revision copied the previous certificates, and the address had not changed.

**Fix.** It issues a new one if the name is missing. That restarts the node.

**Tests.** `Revision.NewDnsNameOfAHostReplacesItsCertificates`.
