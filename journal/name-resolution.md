# DNS and several addresses

## Problem

Every connection resolved its host anew. With the first of two nameservers silent, a lookup takes 5 s, longer than any
failover timeout, so one killed node stalled its viewers for good. Addresses were also tried strictly in turn, so a black-holed IPv6
address was never left.

## Options

| Option | Result |
|---|---|
| Head-ends resolve names and hand out addresses | Wrong under split-horizon DNS, and the viewer still needs the name to verify the certificate |
| An asynchronous resolver with short timeouts (c-ares) | A failover would still wait for DNS, and the host's NSS configuration would be bypassed |
| Use the last answer while refreshing it in the background (chosen) | Only the first connection to a host waits. After a change of address, connections fail until the next refresh, which any connection starts if the answer is 5 s old |

Attempts overlap as in RFC 8305: the next address is tried after 250 ms, the other family comes second, and the address that last worked
comes first, so only the first connection pays the delay.
