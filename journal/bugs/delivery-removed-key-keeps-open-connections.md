# operations 19: A token of a removed key keeps its rights on open connections to the nodes

**Found by** an independent model-run test of operations: an export received 100 MB after its token's key had been removed.

**Cause.** An RPC server verified the token only in a connection's first message.

**Fix.** It verifies the token again before a request if the last check is a second old, and closes the channels of services, such as chains, whose token
no longer verifies. A client sends its new token on the open connection, so calls survive a rotation.

**Cost.** One new field. Chains that are in progress when a key is removed fail once, and are requested again.

**Tests.** `operations/removed_key_keeps_open_connections.py`, `RpcTest.AConnectionOutlivesItsKeyOnlyWithANewToken` and
`RpcTest.ClosesAServicesChannelWhenItsKeyIsRemoved`.
