# One place decides what a group tolerates

## Problem

Release 0.3.0 assumed one parity in about sixty places. `group_size - 1` meant four things: the units of a stripe, the survivors of a
failure, the largest usable quorum, and a node's peers. "More than one fault" was written as `popcount(mask) > 1`, `count + 1 >= slots_size()`,
`connected + 2 < slot_count`, `has_single_bit` and `mask & ~GetSlotBit(slot)`. No search finds them all: the last form escaped the first pass.

## Decision

`ErasureScheme` and `QuorumPolicy` are values that come from `GetErasureScheme(config)`, `GetErasureScheme(replica)` and `GetQuorumPolicy(config)`.
Stripe maps, the capacity model and ingest take the scheme instead of a size.

| Option | Result |
|---|---|
| Free functions of `group_size`, as the quorums were | Rejected: a second parameter would have to be threaded through every caller later |
| An implicit conversion from the size | Rejected: shorter in tests, but a caller that passes a size would compile and silently mean one parity |
| An explicit constructor, used only by `GetErasureScheme`, `size` and tests | Chosen. The compiler found the callers that the search had missed |

The quorums are written for any parity count `p` in a group of `N`: markers `min(p + 2, N - p)`, positions one more up to `N - p`, and reads
`N - markers + 1`. For `p = 1` they are those of 0.3.0, which a test pins. For `p = 2` they are 4, 5 and `N - 3`. `GetMajority` is not part of the policy: votes do not depend on parity.

## Dual parity

P stays the XOR, and Q is the Reed-Solomon sum of `2^i` times unit `i` over GF(2^8). An executable model of the plans came first; `dual_parity_test.cc` pins its
transfer counts, and `loss_model_test.cc` its probabilities of loss.

**`parity_count`** is a field of `GroupConfig`, fixed at formation, and of `ReplicaInfo`; 0 means 1, so stored data needs no migration. A replica needs
its own copy, because markers and manifest files are read without a configuration.

**`reserved_faults`** is in `GroupConfig`, so that the owner and the nodes agree on it, and in `GroupLayout` rather than `ErasureScheme`, whose equality means "the same
bytes". The reservation table is priced with it, so it changes only with the owner's term: a restart of the head-ends applies a new setting.

**The slot of Q.** P keeps rotating, and Q joins the units' shuffle. Single parity is then unchanged, and P's mirror layers keep their offsets. Rotating Q beside P was
rejected: two dead neighbors would then be the P and Q of the same stripes, and load the survivors unevenly.

### Q's checksum

It does not follow from the units' CRCs, and depends on the layout, so it cannot be in the manifest.

| Option | Result |
|---|---|
| One table for the replica | Rejected: the slots of a copy compute their pieces in parallel, and would need one more round to agree on it |
| A file `.qsums` on each slot | The first plan. Uploads, repairs, resumed rebuilds, former holders and orphaned exports would each have needed a second path, and a repair two writes |
| A trailer with Q's CRC, XOR a key that is derived from the stripe's unit checksums | Chosen. A CRC that is appended to its data cancels it, so the whole piece has the CRC of the key, which the manifest gives. No verifying code changed. No result is longer than the sum, so chains cut the trailer off without knowing of it |

A Q that was computed wrongly has a valid trailer. It cannot yield a wrong byte, because each unit is verified against the manifest, but its stripe survives only one fault.
`verify` recomputes each Q through a chain. At first periodic scrubs did not.

| Option for periodic scrubs | Result |
|---|---|
| Always recompute | It reads 2.2 instead of 1.2 bytes for each byte of a 10+2 title, and sends each title over the network once a week |
| A flag file for each checked replica | Every path that writes a Q would have to remove it |
| Recompute unless the file's change time is that of the last complete check, which is kept in memory (chosen) | A Q can go wrong only when it is written, and the kernel records every write. A restart costs one more recomputation |

### Plans and chains

A plan is a list of (piece, coefficient). Coefficients are final weights, so a hop scales only its own pieces, checksums the product, and XORs the upstream partial unchanged; a chain
without coefficients is that of 0.3.0. A plan uses Q only if the XOR of the unit's segment would read an avoided slot. The plan of a parity substitutes the plan of each avoided unit, and merges the terms,
which gave rebuilds and mirror layers all of their cases without enumerating them.

The sender is P's slot unless that is avoided, and otherwise Q's. It depends on neither the mirror level nor the prefixes, so a segment map lists two alternates.

The first design had each caller name the slots to avoid. But no caller knows of a bad sector. A failed hop therefore names the slot at fault, and `InputSelector` plans again without it,
for viewers and background work alike. A batch of small pieces can have bad sectors on several slots in different stripes, so a batch that fails is repeated piece by piece.

### Copies between layouts

| Option | Result |
|---|---|
| The target's parity slots fetch their stripes' units | Chosen. The source sends each title three times, spread evenly because the parities rotate |
| Chains in the source group compute the target's parities | The same traffic within the source, and a third of the target's ingress, for a new kind of request |
| Copy the units, and then compute the parities with chains in the target | The least traffic between groups, but chains read only complete replicas, and `.layer0` interleaves units and parities |

### Admission

The capacity model averages the exact plans over all pairs of slots. The forecast of backlogs adds the rows of two single failures instead: exact rows for the 66 pairs of a group of 12
would take eleven plans for each unit and five times the memory. The sum has what the forecast exists for, two kept results of one stripe that P's slot sends to a crowd. It lacks the longer chains through Q, which
the capacity model has.

### Measurements

Link efficiency of two groups of 10+2 at 1 Gbit/s with 200 titles. Each figure is one run, and no viewer stalled in any.

| File | Model | Simulated at 1/27 of the rates | Real, with TLS, on a host with 30 to 31 of 32 cores busy | Bound |
|---|---|---|---|---|
| `dual_parity_capacity.json` | 0.627 | 0.586 | 0.534; failed | 0.54 |
| `dual_parity_one_reserved.json` | 0.784 | 0.725; failed | 0.614; failed | 0.75 |

At the simulated rates, admission charges each stream 6% for its control packets, which is most of the gap to the model. In the real runs other work shared the host, and the admitted viewers varied by 13 to 16%
with it.

With 16 cores of its own and TLS, `dual_parity_one_reserved.json` reached 0.759 without any change, so the gap had been the simulator's scale and the busy host. There, `second_fault_with_one_reserved.json`
passed with 2,215 viewers. I expected it to shed viewers, but none stalled: the median slack fell from 3.9 s to 2.9 s and the least to 1.3 s, and the viewers fell from 2,300 to 1,970, because sessions ended while few were admitted.

The six files with double faults passed with TLS and titles as tracks, as they are and with each kind of player alone: 24 variants, up to twelve at once on 16 cores. The least slack was in `dead_and_slow_node.json`:
0.11 and 0.32 s for loaders, 1.13 s for library viewers, and 2.3 s for `http_default`. The group suspected the slow node after 3.7 s.

MinIO as 10+2, on twelve links of 50 Mbit/s with two servers killed, played without a stall at 0.264 and 0.295, in one run each. A run at 0.33 gave no report within its 130 s, so its limit is not measured; the model gives 0.37 for 6+2.

### What the tests found

- A restarted node answered no read until it had copied from all peers but one. That condition was written as `count + 2 >= slots_size()`, and had escaped the search for single-parity assumptions.
- The catalog refused a title whose parity exceeded its data, which is true of any title of one unit with P and Q.
- A wrong coefficient fails 20 of 100 seeds.
- One seed hedged a unit three times, with its holder cut off and P's slot pausing. The simulator's limit of two stood for a false alarm and one failed sender, so it is now one more than the parities.

### A quorum that is too small

The mutation is a position write quorum of two in a group with two parities. Writes go to more nodes than their quorum, and reports rotate, so random faults rarely hide a record.

| The simulator | Failing seeds |
|---|---|
| Random faults only | 2 of 300, both through rebuilds that never end. The mutation's expected promise had been widened to accept that, which hid that no seed checked the quorum itself |
| An admission on the fewest nodes that suffice, a power loss, and a resume while the first two stay dead for 15 s | 0 of 300. I expected a lost record. But the catch-up rule is derived from the write quorum, so the nodes waited for the dead ones, and then answered correctly |
| The same, but they stay dead until the resume has succeeded (chosen) | 12 of 60, all for the promise `Position` |

So a smaller write quorum costs availability, not correctness. `QuorumPolicyTest` also pins the numbers.
