# deployment 5: An expired cross-certificate in a public authority's bundle fails every gateway's `/healthz`

**Found by** an independent model-run test of a deployment: `/healthz` answered 503 over a connection that its client had verified.

**Cause.** The expiry was the minimum over a chain built against `ca_file`. That file lacks the public root, so the chain
continued through a cross-certificate that clients ignore.

**Fix.** A chain that reaches no trusted root counts only the server's certificate and its issuer. The daemon cannot know which
higher certificates its clients trust directly.

**Cost.** The expiry of a second-level intermediate of an authority that is not in `ca_file` is not reported.

**Tests.** `deployment/expired_cross_certificate_fails_health_check.py` passes.
