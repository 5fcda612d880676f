# L15: A removed certificate authority stays trusted for new connections

**Found by** an independent model-run test: after its `ca_file` was replaced, a gateway still connected to a head-end of the old authority.

**Cause.** A reload kept the client's session tickets, and a resumed session verifies no certificate.

**Fix.** A reload replaces the whole context, tickets included.

**Cost.** One full handshake with each server after a reload.

**Tests.** `leads/removed_authority_stays_trusted.py` and `TlsRecordTest.VerifiesTheServerAgainAfterAReload` pass.
