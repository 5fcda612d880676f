# Upgrading from 0.1.0

## Problem

0.2 changes the wire protocol and the catalog's format. The changelog's upgrade steps had been written with each change, and
never tried together.

## Trial

The programs of `b16da65` stored a local cluster with TLS, two groups and two head-ends. It had a title with two renditions, one
with two replicas and two or three mirror layers, a replaced and a deleted title, a direct and a gateway position, a revoked
stream, a link and a backend token. The programs of 0.2 then opened it.

| Step | Result |
|---|---|
| `--check` of the old configuration files | Accepted |
| Start and `catalog restore` | 1.4 s. The same titles, versions, mirror levels and exported bytes; `verify` repaired nothing |
| Positions and the revocation | Both resumed at their unit, and were listed by account; the revoked stream got 403 |
| The old token, link and playback URL | 200, 200 and 401. After `accounts revoke`, the link got 403 |
| Resuming an old gateway stream | One variant while its old reservation lasted, and both after it |
| An unknown field | 200 before, and 400 with the field's name after |
| `ingest` of a film that now has a subtitle file | A warning that names `--replace`, which adds the track |
| `export --backup`, `delete`, `ingest` | Both renditions came back with the same bytes |
| An old `play`, `export`, `ingest`, node or gateway; a new `play` or `export` with the old cluster | An error that names both protocol versions |
| An old head-end beside a new one | It logs the unknown catalog format, but takes a group and fails the requests that reach it. No title was damaged |
| Starting 0.1.0 again | It cannot read the catalog, and says so |

A rolling upgrade would need both protocols in the viewer and the node, whose failover rules differ. The changelog
therefore has one stop of the whole cluster, which also keeps an old head-end from taking groups.

The trial of the packages found that nothing could build against the installed library: its CMake package and `Depends` lacked ICU,
and the example asked for version 0.1.
