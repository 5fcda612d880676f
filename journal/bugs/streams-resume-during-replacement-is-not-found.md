# A resume got 404 during a replacement and a group's outage

**Found by** the history recorder, once in seed 807.

**Symptom.** A stopped stream's group was down for 3 s, and its title was being replaced. A gateway's resume, which began with both and took 6 s, got 404, "was deleted or replaced", 1.5 s after the
replacement was acknowledged. The title existed throughout. The same request succeeded 0.2 s later, in the new version and at the right position.

**Cause.** A grant in the old version whose reservation ends before its first use, as when its group fails, cannot be reserved again. Two paths then gave that error, and the simulator reproduces both. The logs do not show which one the seed took.

| Path | Fix | Test |
|---|---|---|
| The response was lost, and the client's next attempt counted as the same viewer, which may not change versions | Such an attempt starts a new viewer. That also fences a holder of the first grant, which could not have continued either | `ShardTest.ARepeatedResumeContinues*` |
| The gateway had the grant, and renewed it before it had answered the player | It resumes the stream, since no player has the old version's URLs yet | `ShortGraceGatewayTest` |

Letting the repeated attempt merely change versions was rejected: a delayed attempt could then switch a playback whose URLs name the old version.
