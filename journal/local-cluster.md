# Local clusters and the CLI's input and output

## Knowing which processes run

`cluster up` must start exactly what is missing, and `cluster down` must never signal a stranger's process.

| Option | Verdict |
|---|---|
| A pid file and `kill(pid, 0)` | Wrong after a reboot or pid reuse, and a zombie counts as alive where no init reaps it |
| A supervisor process | One more thing that can be killed, and nothing may be restarted automatically anyway |
| A POSIX lock taken between fork and exec | Chosen. It survives the exec, also into etcd, ends with the process, and `F_GETLK` returns the pid |

SIGKILL is asynchronous, so a `cluster up` directly after it can still see the lock. The readiness loop therefore looks
for missing processes in every poll.

A dead process has a null `pid` in `status`. Reporting its last pid invites scripts to signal a reused one.

## Ports

Nodes find head-ends by address, so ports must stay the same across restarts, while tests start many clusters at once.

| Option | Verdict |
|---|---|
| Bind port 0, close it, and record the port | Any outgoing connection can take an ephemeral port while its process is down |
| A random `127.x.y.z` for each cluster | No collisions, but `no_proxy` lists and port forwarding assume 127.0.0.1 |
| Ports below the ephemeral range, each claimed by a symbolic link to its `cluster.toml` | Chosen. Deleting the cluster frees its ports |

## Start-up time

A new default cluster (11 Stripecast processes and etcd) was ready in 1.4 s, and stopped in 0.13 s (one run each, load average 90). A sole
etcd member gets a 100 ms election timeout, since it waits that long before it elects itself.

**A bug and a wrong guess.** etcd's paths are relative, so that a cluster directory can be moved, but the first version
never changed the child's working directory. One cluster worked; a second one, started from a sibling directory, waited
for the first one's database lock. The first symptom was one restart that took 120 s, with a gap of exactly 120 s in
etcd's log, and it was dismissed as a pause of the machine. Starting clusters in parallel showed the cause.

## Output of `play`

A write to a pipe blocks for as long as the player likes. On the event loop, that would stop failover; in an unbounded
queue, it would advance the position past what anyone has seen. So a worker writes, and the stream pauses when a unit
starts while the previous one is still being written. Pausing earlier, before that unit starts, would starve a reader
that consumes at exactly real time.

A worker that is blocked on a pipe cannot be joined, so after an error or a signal the CLI unwinds the command, which
closes the stream and removes temporary files, and then exits without destroying the runtime.

## Titles as arguments

- CLI11 2.1 parses the value `[a,b]` of a vector option as a list, and `[REC]` is a real title. `verify` therefore takes
  one title, and `ingest` turns that parsing off.
- JSON encoding replaces invalid UTF-8, so the head-end would have seen, and accepted, another name than the user gave.
  The CLI validates names before it sends them.

## Time of each command and route

On 8 cores, with data on tmpfs and a film of 0.3 Mbit/s; the large catalogs were on a separate 8-core machine.

| Operation | Small input | Large input |
|---|---|---|
| `cluster up`, `cluster down` | 0.9 s, 0.17 s | 49 nodes: 1.1 s, 0.22 s |
| `status`, `url`, `delete`, `size`, `token`, `catalog summary`, `streams lookup` | 70 to 95 ms | 2 h film or 100,000 titles: 50 to 115 ms |
| `play` until its first unit | 0.10 s | 2 h: 0.10 s |
| Master playlist with admission; media playlist or MPD; first segment or seek | 10, 2 and 3 ms | 2 h: 9 to 37, 3 and 3 ms |
| `ingest`, `export`, `verify` | 0.12, 0.10, 0.09 s | 2 h MP4: 1.5, 0.43, 0.16 s |
| `ingest` of a saved file | 0.11 s | 2 h MP4: 1.65 s, now 0.61 s |
| `ingest DIRECTORY -j 32` of one-frame files | 9,000 in 13 s | 91,000 in 147 s |
| `titles`, `titles --json` | 9,000: 0.5 s each | 100,000: 3.8 to 5.6 s, 5.4 to 6.2 s |

The worst gap was resuming an ingest, which remuxed each saved file only to get its hash. `stripecast --version` takes
70 ms, which is the floor for every command.
