# The webhook ignored `no_proxy`, and repeated an event that had status 200

**Found by** an independent tester of the file formats and connectors.

**Symptom.** A receiver in `no_proxy` was reached through the proxy. One that answered 200 and never ended its body got one event three times in 48 s, and later events waited.

**Cause.** libcurl does not read the variable once `CURLOPT_NOPROXY` is set. `transfer_url` read the status only after a complete body.

**Fix.** The option has the variable's hosts too, also for an identity provider. If the body is discarded, a final status is the result.

**Cost.** None. A body that never ends still delays the next event by the timeout of 10 s.

**Tests.** `UrlTransfer.HostsOfNoProxyBypassTheProxy`, `UrlTransfer.StatusCountsIfADiscardedBodyIsIncomplete`.
