# Allocating media buffers

The probe of [network-io.md](network-io.md) took 52,000 page faults a second at 7.7 Gbit/s. Units are 0.5 to 1.5 MB, and
glibc trims its heap whenever about twice that is free, so buffers kept getting fresh zeroed pages.

Variants at the same time, 1.9 Gbit/s each, three runs:

| Allocator | Sender CPU ms for each Gbit | Receiver | Page faults a second |
|---|---|---|---|
| glibc's defaults | 151, 131, 146 | 94, 104, 102 | 9,100 to 13,000 |
| `M_MMAP_THRESHOLD` and `M_TOP_PAD` of 32 MiB (chosen) | 95, 111, 114 | 81, 100, 101 | 500 to 900 |
| The same, and `MADV_HUGEPAGE` on each buffer | 95, 111, 115 | 82, 104, 106 | 400 to 1,500 |

I expected huge pages to speed up the copies; they changed nothing and were removed. The remaining faults are probably the
receiver's heap still growing.

One run each at 7.7 Gbit/s, where only the fault counts are comparable: glibc's defaults 43,000 a second, mimalloc 2.0
75,000, jemalloc 5.3 16,000, tuned glibc 3,700. Both other allocators ran with their defaults. The setting costs up to
32 MiB of retained memory for each arena, and applies only once a process has allocated a buffer of 256 KiB.

## Collapses at full size

`node_loss.json` and `capacity.json` sometimes stalled thousands of viewers during the ramp, before any fault, with all cores
busy. I suspected a regression from larger slices. The same programs then passed `node_loss.json` on an idle host, and collapsed
in six of six one-group runs that were confined to five cores each. There, 68% of all samples were the kernel zeroing new huge pages,
58 points of them in the load processes.

The virtual machine returns free 2 MiB blocks to its host after 2 s, so the first write to one is a series of faults in the
hypervisor. Writing 128 MiB six times took 0.62 to 0.78 ms for each MB in small pages, which come from fragments that were
never returned, and 57, 8.6, 0.09, 0.13, 0.16 and 0.11 ms in huge pages. `glibc.malloc.hugetlb=1`, adopted for a 10% gain, had
made every growth of the heap take the slow kind. The prefix XORs of 2,000 viewers grow it by over 2 GB. A blocked viewer then
leaves units unfinished in the nodes, whose heaps grow too, so the overload sustains itself.

| Option | Result |
|---|---|
| Huge pages for the whole heap, on demand | 2,023 to 2,086 viewers stalled in each of six runs |
| A fixed reserve of huge pages, made resident before the start; small pages beyond it (chosen) | No stall in the next nine runs of that workload |

A node reserves what its link sends in 0.5 s, at most 128 MiB. A load process reserves 2.8 s of media for each viewer, as a real
viewer has its own memory; that took 25 s for 2.8 GB, which the ramp had been paying. `cluster up` reserves nothing, so that
it starts at once. Nodes have since moved to jemalloc, with the same reserve ([server-cpu-time.md](server-cpu-time.md)).

## The rebuild window

One `evening_peak.json` run on `b93849c` missed its seek wait, with 1.0 s at p99, while the host used 31 of 32 cores. All slow seeks were in the two
rebuilding groups, where single nodes fell from 1,800 to between 200 and 800 Mbit/s while the largest node grew from 143 to 250 MiB. A survivor that falls behind
holds its own pieces and its upstream's partials for the whole window of 64 MiB, which together equal its reserve.

| Window | One group on 4 cores, two runs: peak MiB of any node | Seek wait p99, s | Rebuild on 8 cores, Mbit/s |
|---|---|---|---|
| 64 MiB | 180, 172 | 0.17, 0.17 | 828, 787 |
| 16 MiB | 143, 143 | 0.18, 0.16 | 719, 698 |

The window explains the growth, but the slow seeks were not reproduced, so page faults as their cause are a guess. The window is now 32 MiB;
[baseline.md](baseline.md) has the full-size runs.
