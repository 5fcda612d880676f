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
