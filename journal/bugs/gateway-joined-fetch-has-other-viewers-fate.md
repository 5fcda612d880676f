# A viewer inherited the priority and the errors of another viewer's fetch

**Found by** an independent test of gateways and edges, by a model.

**Symptom.** A player stalled for 10 s while another dragged her seek bar in the same title. A download got a final 403 that named the revoked stream of another account.

**Cause.** Readers of a unit share one fetch. A claim without a deadline counted as reserved, although the nodes demote repeated seeks. When a later reader did raise the claim, the fetch's error was still taken for the first reader's own.

**Fix.** A unit that is due outranks the start or seek of another ticket, unless that fetch is already arriving. An error goes only to the reader whose ticket the fetch had, and the others try again. Fetches from different replicas are no longer shared.

**Test.** `FetchClaimTest` and `GatewayTest.TheRevocationOfAViewerFailsNoDownloadWhoseFetchItHasJoined`.
