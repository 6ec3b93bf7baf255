# Change control

| Option | Result |
|---|---|
| Always require an engineer | Rejected: every existing deployment has only operators, who could no longer change a setting |
| Keys in the deployment file | Rejected on paper: a key can ask for an approver that no account provides, and a change of it restarts the coordinators |
| The existence of an `engineer` or `approver` account | Chosen. Accounts are reloaded without a restart |

A proposal is answered as a refusal, `awaiting_approval`. A script that checks `accepted` would otherwise take a protection for applied.

Old and new values are the difference between two `Settings` records, so no command describes its own effect. An inhibit of up to a day stays with the operators,
because it is how a feeder leaves a rotating outage. A longer one would be a protection without an approval.
