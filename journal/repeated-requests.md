# Late and repeated requests for streams and accounts

What makes a late or repeated execution of each mutating request harmless. Tests without a path are in
`src/headend/streams`; paths are in `tests/reproductions`.

| Request | Guard | Test |
|---|---|---|
| `POST /v1/streams` | Streams of one `admission_id` count as one, and `age_ms` fixes their start. Without the id or a key, a client's own repetition is another stream | `ADelayedAttemptOfAnAdmissionRevokesNoViewer`, `gateway/aborted_start_evicts_retry.py` |
| The same, with a key | One stream id; the same `admission_id` changes nothing. Without it, a playing viewer has to renew its ticket | `ConcurrentAndLaterRepetitionsOfAKeyGetOneStream` |
| `POST .../resume` | `client_id`, `sequence` and `viewer_epoch`. Without them, each arrival evicts, as documented | `DelayedResumeDoesNotEvictALaterViewerAfterAChangeOfOwner` |
| `POST .../renew` | Refused after another viewer's resume. It keeps the start and the position's version. A late one can reserve a stopped stream again for 30 s | `ReservationLapsesAfterTheGraceAndRenewalIsRepeatable`, `streams/takeover_reorders_stream_limit.py` |
| `DELETE /v1/streams/{id}`, `DELETE /v1/urls/{id}` | Final, and ids are not reused | `RevocationReachesANodeThatMissedIt` |
| `DELETE /v1/accounts/{account}/streams` | `revocation_unix_ms`; without it, a request whose connection has closed is dropped | `ARepeatedRevocationWithTheSameTimeSparesLaterLinks` |
| `POST /v1/urls` | Stores nothing | |
| `RESERVE` in another group | Its epoch is fenced in the sender's group first | `ADeposedOwnersReservationInAnotherGroupOverwritesNoPosition` |
| `SYNCHRONIZE` | Merges, and ends only reservations up to its epoch | `history/resume_after_drain_gets_conflict.py` |
| A check of `max_streams` | Takes the limit and the order from the stored streams | `leads/old_stream_limit_revokes_new_streams.py` |
| `WriteStreams` | The owner's term, and a merge that does not depend on order | `DeposedOwnerIssuesNoTicket`, `LatestVersionWinsInEveryMergeOrder` |
| `ImportStreams` | The same merge | `StreamMovesBetweenGroupsAndOutlivesItsHomeGroup` |
| A viewer's report | Epoch, generation and sequence; each process of a repeated key has its own epoch | `EachProcessOfARepeatedKeyStoresItsPositions` |
