# release-upgrade 1: A running daemon loads a certificate that its peers reject

**Found by** two independent model-run tests of the runbooks.

**Symptom.** After a node got a certificate for another host or from an unknown authority, no new viewer could connect to it. Its open connections
continued, so its group stayed `full` and the maintenance of a second node was granted.

**Cause.** A reload checked only the key and the validity period.

**Fix.** A node or head-end does not load a certificate that its own `ca_file` rejects, or that lacks an advertised host, if the present one passes that check. It logs the cause, and
tries again every 2 s. A new `ca_file` beside an unchanged certificate always applies, so an authority can still be removed.
A gateway is exempt, because its players know it by any name and trust public authorities.

**Cost.** A new authority must be in a server's own `ca_file` before that server serves its certificate. A restart loads any certificate, as before.

**Test.** `leads/untrusted_certificate_replaces_valid_one.py` has both triggers, and fails without the fix.
`test_expired_certificate_is_reported_and_replaced_without_a_restart` installed a self-signed certificate without a host; it now has the cluster's
authority sign it, and keeps all of its assertions.

**An incomplete first fix.** An independent model-run test of that change found that a certificate for TLS clients only, or with the advertised
IP address as a DNS name, still passed. The check now has the clients' purpose and their rule for addresses.
`leads/unusable_certificate_replaces_valid_one.py` failed with both triggers before, and passes now.
