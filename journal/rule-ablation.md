# Each delivery rule disabled in turn

This completes the tables of [delivery-principles.md](delivery-principles.md) and [hedged-request.md](hedged-request.md). A temporary build read the
disabled rules from its environment. Each variant ran 13 scenarios in the simulator with silent drops, one seed each:

`cpu_shortfall`, `link_shortfall`, `congested_viewers`, `dead_and_throttled_node`, `double_failure_at_capacity`, `everyone_seeks_at_capacity`, `flash_crowd`,
`intermittent_congestion_and_partition`, `mild_throttle_with_slow_downlinks`, `short_sessions_at_capacity`, `slow_disk_during_seeks`,
`variable_bitrate_with_slow_downlinks`, and *seeks*: `downlink_6_mbit` with 300 viewers, one seek a minute, links of 200 Mbit/s and a slow disk.

The base had the changes of [congestion-recovery.md](congestion-recovery.md) up to the initial rate. Stalled viewers vary by about 25% between seeds, and least slack by 0.4 s.
`slow_disk_during_seeks` fails with the base in other seeds too, so it is no evidence.

| Without | Largest effect, against the base | Decision |
|---|---|---|
| Deadlines for a start's later units after 1 s | `everyone_seeks`: **0** viewers wait over 10 s, not 27. In eight seeds, none instead of 19 to 41 | **Deleted.** Those units overtook the first units of others |
| The refund of a failed reconstruction | Identical in 12 scenarios | **Deleted** |
| The lag limit of 50% while a peer reaches no viewer | Identical in all | **Deleted.** It covered for false cuts of the link's estimate |
| Admission order among deferred streams | None | Deleted, and restored while I suspected it of the CPU shortfall below. The later real runs had it |
| The earlier deadline for a slow downlink | *Seeks*: 177 stalled, not 0 | Kept |
| The bound on the pacer's deficit | `variable_bitrate`: 394 stalled, not 0 | Kept |
| The notice that the group is late | `cpu_shortfall`: 1,433, not 660 | Kept |
| The tenth that shedding leaves free | `cpu_shortfall`: 966 | Kept |
| Closing admission in a shortfall | `link_shortfall`: 197, not 133 | Kept |
| The class of seeks for a healthy slot's chains | `congested_viewers`: 0.60 s of slack, not 1.28 | Kept |
| The cap on a first byte's delay | `short_sessions`: 20 viewers wait over 10 s, not 0 | Kept |
| Hedging a sender that answers | *Seeks*: 1 stalled | Kept |
| Slower reconnections to a slot that is not needed | *Seeks*: 1 stalled | Kept |
| One hedged request for each unit | *Seeks*: 0.14 s, not 0.91 | Kept |
| Replacing a fenced connection | *Seeks*: 0.35 s | Kept |
| The expiry of a prediction after silence | `congested_viewers`: 0.77 s | Kept |
| Longer rounds for an overdue unit | `short_sessions`: 3 wait over 10 s; `intermittent`: 0.88 s, not 1.51 | Kept |
| Doubling the queue delay at a start | `mild_throttle`: 1.32 s, not 1.84; but `everyone_seeks` passed | Kept; weak evidence |
| Seeks before starts; the lead time of partials (each alone) | `mild_throttle`: 1.42 and 1.50 s | Kept; weak evidence |
| A full buffer while a peer is late | `congested_viewers`: 0.96 s | Candidate |
| The second unit's backlog; the overtaken backlog; lateness from deferred work (each alone) | None | Candidates |
| The path check; a hedge that survives a third slot's exclusion; the downlink's tolerance; reconnecting to a silent last source (each alone) | None | Candidates |
| The peers' backlog as a veto on lagging | Identical in 12 | Candidate |

Two more seeds disabled the refund, the lag limit and the order together, and then also three of the candidates, in three combinations. The first changed nothing.
Without the full buffer and the overtaken backlog, `dead_and_throttled_node` stalled 144 and 146 instead of 114; the other combination changed nothing.

The candidates stay. Most were added for a failure of a real run, and the simulator had just missed two of those: the overflow after a congestion, and the cost of threads below.
There was no time for a real run of the suite without them.

`src/client/viewer`, `src/node/delivery` and `src/node/scheduling` have 116 lines with a `constexpr` outside tests, against 127 in 0.1.0.
The aim of half is missed.
