# G9: One anonymous TLS connection blocks an event loop with KeyUpdate messages

**Found by** an independent model-run test of the gateway: while one client sent only key updates, a segment took 7 s.

**Cause.** Both record layers read until they had application data or the socket was empty. Key updates, session tickets,
renegotiation attempts, empty records and padded records all fill a socket without filling the caller's buffer.

**Fix.** A read returns after about twice as much ciphertext as its destination holds, and a connection ends if its peer
sends over 20 handshake messages or empty records a second after a burst of 200. A count of consecutive messages, as other libraries have, would
be reset by one byte of data in between.

**Cost.** None measured. A peer with more key updates than that is disconnected.

**Tests.** `TlsRecordTest.EndsAFloodOfKeyUpdates`, `EndsAFloodOfKeyUpdatesInOpenSslsRecordLayer` and
`ReturnsFromAReadDuringAFloodOfPadding` failed before the fix and pass now. Empty records were charged only later, after a
model-run review; `EndsAFloodOfEmptyRecordsInBothRecordLayers` shows that. `gateway/tls_key_updates_block_thread.py` passes.
