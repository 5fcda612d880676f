# An absent title signed the whole catalog, and metrics were public

`POST /v1/urls` refused an empty `title`, but JSON encoders omit an undefined value, so the same mistake of a backend granted every title.
The catalog now needs `"all_titles": true`. `stripecast url --page` keeps its meaning: an operator types it, and an empty argument is refused.

A gateway served `/metrics`, with its audience and capacity, on the players' port. It now has `metrics_listen`. A default of `127.0.0.1:7421`
was rejected: a remote Prometheus needs a change either way, and a second gateway on one machine would no longer start. `/healthz` stays
on the public port, because load balancers and DNS checks use it.
