# Chains without padding, and compact mirror layers

## Problem

`film_capacity.json` has a film's unit lengths, up to 1.9 times the mean. It reached a `link_efficiency` of 0.69, against 0.73
for constant lengths. Zero padding costs twice: every hop of a chain sends the lost unit's length, however short its own piece
is, and a parity is as long as the longest unit that it covers.

## Changes

**Partials.** Hops run in ascending order of their pieces' lengths, so each sends the shorter of its own piece and the lost unit.
The last hop is the parity slot, whose piece is the longest anyway. Ingest stores one number for admission, `partial_saving`:
the least saving over all distances within a stripe. That is slightly pessimistic, because neighbors are the most alike. A value
for each mirror level would be exact, but each reservation would have to carry six numbers, for an estimated 0.0015 of efficiency.
The backlog forecast still counts padded hops.

**Layers.** A layer splits one segment in two, and the XOR of either part gives the other. It stored the stripe's prefix up to
the cut, which often includes the stripe's longest unit. It now stores the part whose longest unit is shorter, chosen for each
stripe from the manifest. The segments are the same, so viewers are unchanged. A segment's XOR now needs up to four
parities of one slot instead of two, but as many on average, so admission's disk cost is unchanged. A flag in `ReplicaInfo` keeps the
replicas of 0.1.0 on prefix layers. A flag in the manifest would have changed its hash, by which a repeated ingest is recognized.

The policy had charged every layer the size of layer 0. It now uses exact sizes, so it spends its whole budget: with 1.385 it had
stored 1.368.

Not built: cuts that depend on the lengths, which viewers would have to know in advance; and layers that cover only the first
bytes of each unit, for which a viewer would need two prefix XORs.

## Measurements

The fluid model that proposed both changes gives, at a budget of 1.395: 0.703 before, 0.712 with partials alone, 0.714 with layers
alone and 0.721 with both. I measured only both together. The runs are `film_capacity.json` with TLS and all rates at 35%, one each.

| Design | Budget | `link_efficiency` | Least slack, s | Storage |
|---|---|---|---|---|
| Before | 1.385 | 0.703 | 2.7 | 1.370 |
| Both changes | 1.385 | 0.723 | 2.9 | 1.387 |
| and [look-ahead](look-ahead.md) on fast paths | 1.385 | 0.755 | 1.9 | 1.388 |

The load simulator was of no use here. It divides this file's bitrates until the fixed overhead of a stream matters, and gave 0.648.

## The default budget

The scenarios allow 1.4, and the budget covers neither position logs, nor file system blocks, nor urgent copies.

| Run, with TLS | Budget | Replicas | All files | `link_efficiency` |
|---|---|---|---|---|
| `capacity.json` at a tenth of the link rate, 4,667 viewers at 1.2 Mbit/s | 1.38 | 1.383 | 1.388 | 0.739 |
| `capacity.json`, on a host without idle CPU time | 1.385 | 1.403 | 1.410 | 0.689 |
| The same, with [shorter logs](positions.md#short-updates) | 1.38 | 1.407 | 1.409 | 0.556 |

The last two runs failed both bounds. Other work took the cores, so admission stopped on CPU. I suspect that the groups' unequal
capacities then caused urgent copies, which may exceed any budget; those runs kept no logs. The default is 1.38. By the model, 1.395 would add 0.004.

## What the gain exposed

Streams discard their buffers when they close or seek, and admission had not reserved that traffic. With sessions of 60 s and 12
short titles on 60 Mbit/s links, the simulator admitted 2 to 7% more viewers after these changes, and two of six seeds had a seek
wait of 3.0 and 5.5 s at p99, where none had exceeded 0.13 s. See [admission.md](admission.md) for the reservation of that traffic.
