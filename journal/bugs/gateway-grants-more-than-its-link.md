# A full gateway stalled its players without any fault

**Found by** an independent test of the system's limits, by a model.

**Symptom.** Stock players of 4 Mbit/s filled a gateway of 1 Gbit/s within 15 s. A quarter to a third of them stalled, some 30 s after the ramp.

**Cause.** Reservations at 1.1 times their bitrate, the spare capacity and the bursts of starts added up to more than the link's goodput. Responses were not paced, so TCP decided who waited, and a player with an empty buffer got no more than one with 28 s.

**Fix.** Every response is charged to one queue at 93% of the link, in which files wait by the time at which their players need them. See [gateway-link-queue.md](../gateway-link-queue.md).

**Test.** `scenarios/faults/full_gateway_fills_buffers.json`, `LinkQueueTest`, `TransferQueueTest` and `PlayoutClockTest`.
