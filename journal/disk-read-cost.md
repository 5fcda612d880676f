# A disk read has a fixed cost

**Problem.** Admission counted a disk in bytes. A hard disk of 200 MiB/s that needs 8 ms for each read delivers 75 MiB/s of
4 Mbit/s units, and 11 MiB/s of 0.4 Mbit/s units. Tracks made it worse: the audio is a second read, of 32 kB.

## The model

A read takes `length / disk_mib_s + 1 / disk_iops`. A network volume or a cgroup enforces the two limits separately, so the sum is
conservative there, by at most a factor of two.

- A stream's load has a number of reads a second: for its video and for its audio, the track's real units a second times the reads for each unit under the
  reserved faults. For 7+1 without mirrors that is 1.375 with a prefix XOR and 1.75 without. A full mirror still reads 1.107 pieces for each unit.
- A loader or a gateway may change tracks, and a low rendition needs as many reads as a high one. So such a stream pays for the video and
  the audio with the most reads, which are those with the fewest mirror layers, and not for those with the most bits.
- Everything else in admission is in bits. A disk's rate is therefore stated for a mean read length: that of the load in question for the
  capacity limits, which is exact for any mix, and that of the replica for the forecast and the start rate.
- A node's disk queue counts a read as the time that it takes. In bytes, a disk that is busy with short reads would seem to run at 5% of its
  rate, and the 9% of a rebuild would be more than all of its reads. A node whose link is the limit behaves as before.
- Of several spares, one with fewer reads a second than the group's slowest disk comes later.

## The default

| Option | Verdict |
|---|---|
| No cost unless it is configured | Unsafe for exactly the disks that need it |
| One constant | 10 ms would cut an NVMe disk's capacity to a tenth, and 0.02 ms protects no hard disk |
| `queue/rotational` in sysfs | Not tried. Virtual disks often report 1, and a volume's limit on reads does not show |
| Measure at the start | Not tried. An empty disk has only a small probe file, with short seeks; a volume's burst credits hide its limit; a busy host would lower capacity |
| Derive it from `disk_mib_s` (chosen) | Up to 300 MiB/s, a hard disk with 100 reads a second. Above, 128 reads for each MiB/s, which is 8 KiB for each read and 2% of a 4 Mbit/s stream |

The chosen default is too low for an SSD that is configured with 300 MiB/s or less, which costs capacity only. It is too high for a RAID of hard disks, and for
a network volume above 300 MiB/s. Their owners must set `disk_iops`. A scenario that throttles only bytes configures its nodes without a cost for reads, so earlier scenarios admit what they did.

## Measured

`scenarios/short_reads.json` with `--tls`: 7+1 nodes with 96 MiB of memory each, whose cgroups allow 100 reads a second. 1,200 viewers are offered titles of
0.4 Mbit/s with an audio track. A node is killed at 50 s, a tenth of the viewers seek, and a spare is rebuilt. The runs without the cost add `--set node.disk_iops=1000000000`.

| Run | Cost | Viewers | Refusals | Stalled | Least slack | Seeks, p99 | Rebuild, Mbit/s |
|---|---|---|---|---|---|---|---|
| The file, 16 cores | Yes | 397 | 5,510 `disk` | 0 | 3.27 s | 0.30 s | 35 |
| | No | 666 | 5,676 | 0 | 0.96 s | 6.19 s | 10 |
| Seed 243, 2 cores | Yes | 397 | 5,495 `disk` | 0 | 3.38 s | 0.30 s | 35 |
| Seed 243, 16 cores | No | 596 | 5,859 `link` | 0 | 2.42 s | 0.36 s | 24 |
| A ramp of 50 s, the failure at 65 s, 40% seek, 150 titles, 2 cores | Yes | 394 | 3,498 `disk` | 0 | 3.00 s | 0.20 s | 45 |
| | No | 691 | 3,678 `cpu` | 0 | 1.05 s | 9.00 s | 15 |
| Seed 143, two renditions, 70% loaders and 30% stock players, 150 titles, 16 cores | Yes | 346 | 5,499 `disk` | 0 | 3.53 s | 0.16 s | 42 |

I expected stalls without the cost, and three runs had none, although the third was made harsher to provoke one. The nodes' backlog stops admissions instead, at a number that depends on chance and under the name of
another resource. In the first run that was the 770 viewers that saturate eight healthy disks. In two of the three, the failure then left less slack than the 1.5 s that a failover
needs, and seeks took 6 to 9 s; a viewer counts as stalled at 10 s.

The second run without the cost met every bound with half as many viewers again, so the model leaves capacity unused here. Seven disks carried about 600 viewers, where 1.56 reads for each unit allow 450.
The likely cause, which I did not measure: the inputs of a chain are units that the same stream plays within 14 s, so the second read hits a cache. Admission does not count on that, for bytes either, because no setting guarantees that much cache.

With the default, `size` gives a group of 10 Gbit/s nodes with 1,000 MiB/s disks 9,033 viewers instead of 9,202. With 200 MiB/s disks and 0.4 Mbit/s, it gives 364 instead of 18,454.
