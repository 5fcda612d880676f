# G21: A burst of starts limits playbacks to the low rendition

**Found by** an independent model-run test of the gateway.

**Symptom.** 12 of 20 playbacks lacked the high rendition at 21% utilization.

**Cause.** Any error of a group cost the playback that group's renditions.

**Fix.** Only a lack of capacity, a retired replica or a group that has been down for 3 s does. After any other error
for the highest rendition, the admission fails and is repeated. For a secondary group, the head-end waits up to 6 s.

**Cost.** A start waits for a change of owner, or is refused for the start rate, instead of playing at once with fewer
renditions.

**Test.** `tests/reproductions/gateway/start_burst_loses_high_rendition.py` fails on 0.2.0 and passed with the fix.
