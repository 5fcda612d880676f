# G8 (also history 3): while etcd is down, a gateway admits and resumes nobody

**Found by** an independent model-run test of the gateway.

**Symptom.** Links get 503 after 15 s, while the head-end admits other viewers.

**Cause.** A start first looked its title up, and every lookup read etcd.

**Fix.** The start's lookup is answered from the head-end's memory if that has the title. The admission names the version
and is the authority, so an outdated answer only causes a second, current lookup.

**Cost.** None. The catalog's listing still needs etcd.

**Tests.** `tests/reproductions/gateway/etcd_outage_blocks_links.py`.
