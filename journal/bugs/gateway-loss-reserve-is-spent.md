# The reserve for the loss of a gateway was spent on new viewers, or was at another gateway

**Found by** an independent test of the control plane, by a model.

**Symptom.** After a gateway's loss, admitted players got 503: when a crowd had started at several gateways at once, when new viewers came before the paused ones, and behind nginx beside gateways that had room.

**Cause.** Each gateway was given all that was left of the cluster, from loads that were up to 1 s old. The limit was lifted while any gateway was down or unknown to a head-end. The reserve is a sum, and nginx kept a player at the survivor that refused it.

**Fix.** A gateway that has reserved over 1% of its capacity since its last status sends another before it admits. Head-ends keep the reservations of a lost or restarted gateway until they are taken over or have timed out. `nginx.conf` passes a playback's 503 on. See [gateway-link-queue.md](../gateway-link-queue.md#the-reserve-for-a-loss).

**Test.** `test_starts_at_several_gateways_leave_the_reserve`, `test_reserve_waits_for_the_players_of_a_lost_gateway`, `TakeoverReserveTest` and `test_playback_moves_on_from_a_full_gateway`.

**Still open,** from an independent test of this fix, by a model. Head-ends know only the sum of all takeovers, not whose playbacks they were.

- A playback of the lost gateway that stops, or resumes through a new URL, is no takeover, so its capacity stays reserved until the timeout. A restarted gateway whose paused viewers have all left refuses everyone for 30 min. 0.4.0 did not.
- A playback that comes from a live gateway counts too, and so spends the reserve.

Counting a stop as a takeover would trade the first for the second: a closing page sends its stop to three gateways. A takeover must name the gateway that it relieves, or the reserve must follow the groups' own reservations.
The fix stays meanwhile, because refusing admitted viewers is worse than refusing new ones. The cases are `stopped_playbacks_keep_takeover_reserve` and `gateway_changes_consume_takeover_reserve`.
