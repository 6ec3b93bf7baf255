# The package could mask a user's own etcd

**Found by** a model's reading of `postinst`, and reproduced with mocks of its commands.

**Symptom.** A first installation stopped and masked an etcd that was configured by `DAEMON_ARGS`, an indented setting or a
drop-in outside `/etc`, or that held no key at that moment.

**Cause.** The script looked for a few signs of use.

**Fix.** It masks the service only if `/etc/default/etcd` has nothing but comments, there is no drop-in, and the revision is 1.

**Cost.** None.

**Tests.** `PackageInstallation.*`.
