# Packaging: `Recommends: etcd-server` starts a service at installation

**Found by** a model-run review of the package.

**Symptom.** By reading: apt installs recommended packages, and Debian's starts an etcd without authentication on every
node.

**Cause.** The dependency's strength.

**Fix.** It is `Suggests`.

**Cost.** `cluster up` needs etcd to be installed separately.

**Test.** None; the package was not installed.
