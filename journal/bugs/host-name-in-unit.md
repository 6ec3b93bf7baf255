# The systemd unit could not start a host with a non-ASCII name

- **Found by** an independent model tester of the operator's tools, with `systemd-analyze verify`.
- **Cause:** systemd escapes such an instance name, so the unit named another directory. `%I` would turn each `-` into `/`.
- **Fix:** `init` refuses such a name for a new host. An existing host keeps its name.
- **Test:** `InitCommand.RefusesAHostNameThatSystemdWouldEscape`.
