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

## Interfaces for dual parity

Nothing in this section is implemented or measured. It follows an executable model of the plans, and a reading of the code.

**`parity_count`** is a field of `GroupConfig`, fixed at formation, and of `ReplicaInfo`; 0 means 1, so stored data needs no migration. A replica needs
its own copy, because markers and manifest files are read without a configuration. `MakeViewerConfig` and the grant must carry it. The manifest file of such a replica
starts with `stripecast-replica 2`, so that an earlier release refuses it instead of computing wrong offsets. `IsValid` requires 7 to 16 slots.

**`reserved_faults`** is a field of `GroupConfig` only, so that every owner and node agrees on it. It is no part of `ErasureScheme`, whose equality means "the same
layout". It becomes the parameter of `GetSurvivorCount` and `GetDegradedCost`, and a field of `GroupResources`. Viewers do not know it: they exclude up to
`parity_count` slots, and the nodes shed what does not fit.

**The slot of Q.** `GetSlotOrder` keeps rotating P into the last entry, and shuffles the other `N - 1` as today. The first `data_count` are the units,
and the remaining one is Q. Single parity is then unchanged, P's mirror layers keep their offsets, and each slot still has one piece of each stripe in
`.layer0`. Rotating Q beside P was rejected: two dead neighbors would then be the P and Q of the same stripes, and load the survivors unevenly. Q is the sum of `2^i` times the unit at offset `i`, over GF(2^8) with the polynomial
0x11D, padded to the longest unit. `PieceId` gets a kind (unit, P, Q) in place of `is_parity`; Q takes bit 7 of the code, which no layer reaches.

**Q's checksums** do not follow from the units' CRCs, and depend on the layout, so they cannot be in the manifest. Only the holder of a Q piece reads it, so each slot
keeps those of its own pieces in a record file `.qsums`, written before `.manifest`. If that file is lost, its pieces count as damaged and are recomputed. One table for
the whole replica was rejected: the slots of a copy compute their pieces in parallel, and would need one more round to agree on it. The price is that a
wrongly computed Q passes a scrub. It cannot yield a wrong byte, because each unit is verified against the manifest, and `verify` should reconstruct one unit of each stripe through Q.

**Chains.** A plan becomes a list of (piece, coefficient). `HopTask` gets `bytes coefficients`, parallel to `pieces`; empty means all 1, which is today's path at today's cost.
Coefficients are final weights, so a hop scales only its own pieces and XORs the upstream partial unchanged. A piece with a coefficient other than 1 is verified, scaled, and
checksummed again; `PartialSlice.checksum` and the last hop's check stay as they are. Batches and unpadded partials need no change. `ResultKey` includes the coefficients.
The P slot expands a segment's weight to its layers. `UnitSlice` and `ReconstructionCache::Key` get `prefix_coefficient` and `q_prefix_coefficient`,
the weights of the viewer's two sums; the second stays 0 until viewers keep a Q sum.

**Exclusion.** `Schedule` replaces `excluded_slot` and `exclusion_end_unit` with at most `parity_count` such pairs. `UnitRequest` gets `avoided_slots`, so that a hedged request
bypasses a slow survivor without excluding it; a unit still has at most two requests. A plan is a function of the unit and the union of both masks. Its sender is the P slot if
the plan reads P, and otherwise the Q slot. If both lost slots hold units of one segment, only the earlier unit needs Q: the viewer's prefix has it when the later one is due.
`FailoverPolicy` returns a `SlotMask`, and keeps a faulty slot that it has excluded.

## What still assumes one parity

These are the data path, and policies whose behavior must change with it:

| Where | Change |
|---|---|
| `StripeMap`, `reconstruction_plan`, `StripeEncoder`, `ReplicaReader`, chains, `UnitPlanner`, `UnitAssembler`, `FailoverPolicy` | As above |
| `GetDegradedCost`, `BacklogForecast`, `ComputeCrowdSpread` | They enumerate single failed slots. A group of 12 has 66 pairs |
| `ReplicaRestorer::ProbePeers` | One peer without the replica is no loss |
| `FailureDetector`, `HealthMonitor` | A slot counts as lagging only while no other is suspected |
| `CheckOtherSlotsAreHealthy` | It refuses maintenance beside any fault, which is safe with either count |
| Copies, moves and alternates | They require equal group sizes, and must fetch units by index instead |
| The abandonment of a group without a configuration | It assumes one parity, and should take the scheme from a node's report |
