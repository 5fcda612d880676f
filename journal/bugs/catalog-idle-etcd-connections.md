# Lead: A head-end never closes the connections to etcd that a burst has opened

**Found by** the soak, whose `etcd_descriptor_growth` was 6 against a bound of 5.

**Cause.** An HTTP client had one idle timer for each server, which every response restarted. A head-end calls etcd several times a second, so its pool
stayed at the highest concurrency that it had ever reached.

**Fix.** Each idle connection expires by itself after 30 s. Requests take the most recently used one.

**Cost.** A later burst connects again.

**Test.** `IdleConnectionTest` fails without the fix. The soak was not run again, so it is not shown that this was its only cause.
