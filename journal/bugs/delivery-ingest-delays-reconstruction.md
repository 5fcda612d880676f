# core-10: An ordinary ingest fills the nodes' inbound links, so one faulty node stalls viewers

**Found by** independent model-run tests of the core and of the operator's tools (operator-2).

**Cause.** Nothing scheduled a node's inbound link, so partial XORs and probes competed with uploads on equal terms.

**Fix.** A node reads the payloads of RPC requests in paced turns, and TCP slows their senders. The limit is 85% of the link less the node's
traffic to streams, and at least 20%. A paced connection gets keepalives, because the client's pings wait behind its payloads. The first version also paced
servers, which would have failed the throughput probes of a healthy node in a small, busy group.

**Not covered.** Copies between groups arrive as replies, and are paced only by their sources.

**Cost.** An ingest into a full group runs at a fifth of the link. A group whose streams take under 3% of its links has no limit.

**Tests.** `RpcTest.PacesPayloadsWithoutTimingOut`, `ingest_delays_reconstruction.py` and `ingest_stalls_viewers_with_one_faulty_node.py`, one run each.

**A failure on an overloaded host.** The first script once stalled 24 viewers. With 0 and 24 busy loops on its four cores from 10 s on, it stalled no one. With 100, there were 87 stalls: the nodes
logged a shortfall, and twice one lagged at 62 to 73% of its rate. A loss of CPU time after admission therefore suffices for that result, though nothing shows that it caused the first one.
