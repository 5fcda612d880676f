# K11: If an owner fails while etcd is down, its group admits and resumes nobody (open)

**Found by** a model-run review of the journal and the manual, and then reproduced:
`tests/reproductions/known/owner_failure_without_etcd_blocks_group.py`.

**Cause.** A new term needs etcd.

**State.** Designed, but not implemented. Nodes that no owner has polled for 5 s could accept a claim within the present
term, fence writes by (term, claim), and pass operations to the claimant as they already do to the owner. The open
problems: a claim must survive a node's restart; an owner that wakes must recover its table before it reports pins; and
a claimant without etcd may have an outdated catalog.
