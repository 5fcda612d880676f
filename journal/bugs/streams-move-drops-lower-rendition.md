# release-upgrade-3: A playback that starts while a lower rendition moves lacks it for the whole film

**Found by** an independent model-run test of the runbooks. 0.2.0 has it too.

**Symptom.** During a drain or rebalance, the starts of about 0.1 s got only the highest rendition, on an idle cluster.

**Cause.** The replicas were chosen from a catalog that was slightly behind. The lower rendition's group refused its retiring replica, and the grant dropped that rendition.

**Fix.** If a new reservation loses a rendition whose replica is withdrawn while another serves it, the head-end reserves the stream again, up to four times. A reservation that
a resume continues is never given up for that.

**A replacement.** A start in the same moment of an `ingest --replace` got the old version without its lower renditions in other groups. It is now reserved again in the current version, and gets 404 if
its request named the old one, after which a gateway starts again. `SplitTitleTest.AStartDuringAReplacementGetsEveryRenditionOfOneVersion` forces that order.

**Cost.** Such a start takes a second reservation, which can be refused, and up to 0.75 s more.

**Tests.** `StreamServiceTest.AStartKeepsALowerRenditionThatMovesDuringItsAdmission` forces the order and fails without the fix. It replaces the race of
`runbooks/slow/move_drops_lower_rendition.py`.
On three loaded cores, that script ended with a setup error in 4 of 4 runs after the fix; in the one that was examined, the title had gained a third replica after two moves without an incomplete playback.
