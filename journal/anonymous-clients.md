# What a client without a credential may cost

## Problem

Four reproductions failed on 0.1.0.

| Input | Effect | Cause |
|---|---|---|
| `POST /v1/urls` with `title_id` in place of `title` | A link to the whole catalog | Unknown fields were ignored, and an absent title means every title |
| A 1.5 MB body with 500,000 empty objects | The head-end answered nothing for over 20 s | With a callback, nlohmann's parser scans the parent array at the end of each object |
| 100 incomplete bodies of 8 MiB | 800 MiB in each daemon | The body was buffered before routing and authentication |
| 2,200 idle connections to two nodes with 1,024 descriptors | Admitted viewers stalled | The nodes could open no file |

## Unknown inputs

| Option | Result |
|---|---|
| Record the fields that a handler reads, and refuse the rest afterwards | No declarations, but the handler has acted by then |
| Strict protobuf parsing only | Misses the routes that read no body, and query parameters |
| Each route declares its fields and query parameters (chosen) | A route that declares nothing accepts nothing, so a forgotten declaration fails its first test |

Clients still ignore unknown fields of a response, so that a later server may add some.

## Bodies

The server now stops after the header and asks an authenticator. Without a credential the limit is 8 KiB, which is enough for a
proper 401 in answer to an ordinary request. With one it is 1 MiB; the largest real body, a publication of 16 renditions, has under
10 KiB. A limit of 4,096 tokens bounds the parser's quadratic term. A second pass with a SAX handler would be linear, but needs thirteen
callbacks for no practical gain.

## Idle connections

| Option | Why not |
|---|---|
| A shorter handshake timeout | The client reconnects, and the descriptors are exhausted meanwhile |
| A limit for each address | Thousands of real viewers share a carrier's address, and a gateway has one |
| Always displace the oldest anonymous connection | When a whole group reconnects to a restarted node, each handshake would be displaced before it ends |
| Displace the oldest once it has had a second, and otherwise stop accepting (chosen) | |

By calculation, the chosen rule alone would keep a real viewer behind 2,200 idle connections in the backlog for 8 s, at 256 a second. The age
therefore includes the time for which the kernel has seen no data, so a backlog of idle connections drains at once. A client that opens more than 2,048
connections a second and sends a byte on each can still delay new viewers; it cannot affect connected ones.
