# A crowd that starts a title with a very long media description stalls other viewers

**Found by.** A review of the descriptions that hold encoded AAC, and then a test on a link with a real rate limit. Megabytes of cues have the same effect.

**How it showed.** 30 playbacks started a title with 8 MiB of description on three nodes of 100 Mbit/s. All 6 viewers of another title stalled.

**Cause.** Each playback that starts before its gateway has the description requests it from two nodes, which sent it at once, outside their schedule.

**Fix.** A node gives descriptions of 4 MiB or more a tenth of its link. The other subscriptions wait, as they do while a replica loads.

**Failed attempts and rejected options.** Without a rate limit on the loopback device, nobody stalled. One load for each of a gateway's event loops would still send
many copies, and would delay every cold crowd.

**Cost.** That crowd of 30 took 16 s to start on three nodes of 1 Gbit/s. At 100 Mbit/s some got 503, as before the fix. Shorter descriptions are still not paced.

**Tests.** `delivery/slow/large_description_stalls_other_viewers.py` fails before the fix; `SessionBudgetsTest.LongDescriptionsOfAllSessionsGetATenthOfTheLink`.
