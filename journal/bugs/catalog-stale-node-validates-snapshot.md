# catalog 5 (history 13): One stale node makes a head-end serve a restored snapshot

**Found by** an independent model-run test of the catalog.

**Symptom.** Listings had a deleted title and lacked an acknowledged one.

**Cause.** Any one slot that accepted the stamp ended the comparison with the nodes.

**Fix.** A starting head-end needs the witnesses' quorum once before the catalog is complete. Before that, it serves a
group's titles only if a read quorum of that group has accepted its stamp.

**Cost.** Availability: a head-end that starts while the witnesses have no majority lists nothing and saves nothing
until they do. The other groups' titles play.

**Test.** `tests/reproductions/catalog/stale_node_validates_old_snapshot.py` fails on 0.2.0 and passed with the fix.
