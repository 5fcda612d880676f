# K33: `look_ahead = true` stalls viewers

**Found by** simulated fault scenarios; see [look-ahead.md](../look-ahead.md).

**Cause.** A unit that completes its predecessor is due 2 s after its release. That leaves no time for a queue and a failover together, on any path, and
limiting it to fast paths had already failed.

**Fix.** The setting is removed. No new reservation allows look-ahead, also that of a stream which 0.2.0 has stored with it. The code that plans and decodes it
remains for streams that keep their reservation through the upgrade.

**Cost.** A cluster that used it admits about 5% fewer viewers, and must delete the key from its head-ends' configuration.

**Tests.** None; the cluster test of the setting is deleted with it.
