# The reserve for the loss of a gateway was spent on new viewers, or was at another gateway

**Found by** an independent test of the control plane, by a model.

**Symptom.** After a gateway's loss, admitted players got 503: when a crowd had started at several gateways at once, when new viewers came before the paused ones, and behind nginx beside gateways that had room.

**Cause.** Each gateway was given all that was left of the cluster, from loads that were up to 1 s old. The limit was lifted while any gateway was down or unknown to a head-end. The reserve is a sum, and nginx kept a player at the survivor that refused it.

**Fix.** A gateway that has reserved over 1% of its capacity since its last status sends another before it admits. Head-ends keep the reservations of a lost or restarted gateway until they are taken over or have timed out. `nginx.conf` passes a playback's 503 on. See [gateway-link-queue.md](../gateway-link-queue.md#the-reserve-for-a-loss).

**Test.** `test_starts_at_several_gateways_leave_the_reserve`, `test_reserve_waits_for_the_players_of_a_lost_gateway`, `TakeoverReserveTest` and `test_playback_moves_on_from_a_full_gateway`.
