# release-record-7: A burst of starts costs some playbacks their higher renditions

**Found by** an independent model-run test with a record of clients' requests. 0.2.0 has it too.

**Symptom.** On a nearly idle group, some of 300 simultaneous playbacks listed only the lower rendition, for the whole film.

**Cause.** The limit on the CPU time for handshakes refuses with the same resource as a lasting lack of CPU time, so the head-end tried the next rendition, which fitted a moment later.

**Fix.** A refusal says whether it is due to such a burst, and the head-end then passes it on instead of trying a lower rendition.

**Cost.** Such a player retries after about a second, even if another group could have served a lower rendition at once. An additive field in errors.

**Test.** `ResumeBurstTest.ABurstCostsNoStartItsHighestRendition` fails without the fix. It replaces the race of `record/slow/start_burst_costs_renditions.py`.
