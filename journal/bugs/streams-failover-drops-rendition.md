# history 8: A start during a head-end's failover lacks a rendition

**Found by** an independent model-run test with a recorder and checker of clients' requests.

**Symptom.** The playlists listed one of two renditions on an idle cluster.

**Cause.** Any error of a group cost the playback that group's renditions.

**Fix.** Only a lack of capacity, a retired replica or a group that has been down for 3 s does. After any other error
for the highest rendition, the admission fails and is repeated. For a secondary group, the head-end waits up to 6 s.

**Cost.** A start waits for a change of owner, or is refused for the start rate, instead of playing at once with fewer
renditions.

**Test.** `tests/reproductions/history/headend_failover_drops_renditions.py` fails on 0.2.0 and passed with the fix.
