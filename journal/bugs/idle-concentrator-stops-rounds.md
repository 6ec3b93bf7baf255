# A concentrator that heard no substation counted as failed

- **Found by** two independent testers, on real processes.
- **Symptom:** With 23 concentrators and no fault, or 12 with one crash and three silent substations, no round was issued. Relays decided alone after 1.8 s, out of order.
- **Causes:** Only a forwarded reading showed that a peer was present, and two absent peers stop every round. The routing hash can leave a concentrator with no
  substation. Such a concentrator also fetched no model, so it never followed the grid.
- **Fix:** Any update shows presence. A concentrator with no reading to forward sends an empty update for each frame that it takes, so one that hears
  nobody still counts as absent. One with no substation fetches a model. The roles on a limited link still depend on forwarded readings.
- **Not chosen:** A routing that gives each concentrator a substation. It would differ between releases, and would not help with silent substations.
- **Cost:** 50 small datagrams a second to each peer, from such a concentrator only.
- **Tests:** The scenarios `concentrators-without-substations` and `concentrator-with-silent-substations`.
