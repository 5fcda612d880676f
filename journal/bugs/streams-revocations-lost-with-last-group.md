# Lead: Revoked URLs work again after the only group is abandoned

**Found by** a model's reading of the code during a test of the runbooks, and then reproduced on real processes.

**Symptom.** A revoked link, and a link of a revoked account, started playbacks once a new group had the title.

**Cause.** Revocations are stored in every group, and the lowest group counted as having all of them. That is false if its predecessors were
abandoned before it had copied theirs.

**Fix.** Such a group needs the import mark like any other. If every group answers that it has none, the lowest one revokes all links that were signed
so far, since it cannot know which of them were revoked. Later links and revocations are ordered after that record.

**Regression.** At first the record also covered streams. A stream keeps the earlier of its own and its link's issue time, so a new link could not resume an
unrevoked stream; an independent model-run test found that. The record now applies only when a link is opened. `AllLinksRevocationTest` covers it.

**Rejected.** A copy of the revocations in etcd would keep the valid links, but would miss those made during its outage, and be lost with it.

**Cost.** After such a loss, all URLs must be signed again. In a cluster that has ever abandoned a group, signing a URL without an account needs
an available group too. One more record; no new field.

**Test.** `operations/abandonment_undoes_link_revocation.py` fails without the fix.
