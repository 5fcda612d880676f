# G19: a revoked link can hold every connection of a gateway

**Found by** an independent model-run test of the gateway.

**Symptom.** After 16,400 idle connections of one link, an admitted viewer's new connection is closed at once.

**Cause.** A valid signature exempted a connection from displacement, and a full server refused every new one.

**Fix.** Each authenticated connection belongs to a client: the account or link on a gateway, the token on a head-end. A
full server closes the oldest connection of the client that has the most, if that has over 16. Checking the revocation
would not have helped, since a valid link can do the same. Displacing only idle connections was rejected, because a client
can keep them busy.

**Cost.** Three map updates for each authenticated connection.

**Tests.** `tests/reproductions/gateway/revoked_link_holds_all_connections.py`; `src/io/http/client_connections_test.cc`.
