# K22: One player takes four times its share of a gateway's link

**Found by.** A model-run reading of the gateway's design.

**How it showed.** On a gateway without spare capacity, a player that read four positions got 32 segments in 16 s,
against 8 for one position.

**Cause.** Each of a playback's sessions had its own clock, and only prefetching was charged to the playback.

**Fix.** The reserved bitrate goes to the feeds that the player waits for, from the earliest position, and then to those
that it used last. The seeks and units of any other feed are charged to the spare capacity, and its clock stops until
they are paid for.

**Failed attempts and rejected options.** With only the clocks limited, the player got 8 to 23 segments: its timed-out
requests became seeks, which had their own allowance.

**Cost.** On a gateway without spare capacity, audio that leads the video by over 16 units waits for it.

**Tests.** `known/four_positions_exceed_playback_rate.py` fails before the fix, and got 8 segments in six runs with it.
