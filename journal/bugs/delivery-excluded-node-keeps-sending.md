# K32: An excluded node with a slow link still delivers bytes 6.9 s later

**Found by** the simulator, in one of 2,000 seeds of an earlier commit.

**Cause (by reading; that seed no longer gives the same run).** An excluded node must answer a probe within 4 s, but each arriving byte extended that time
unless the group still suspected the node.

**Fix.** Data does not extend the timeout of the probe that carries an exclusion.

**Cost.** Such a node's connection is replaced, which restarts its hold-down.

**Test.** `GroupLinksTest.AnExcludedNodeCannotKeepItsConnectionBySendingData`, whose plain probe shows the earlier behavior.

**A second path (K58).** One of 3,000 seeds of a later sweep still got bytes 5.1 s after an exclusion. If a probe was unanswered, the exclusion sent none of its own, so the answer to
the earlier one confirmed it. It now always sends one; `GroupLinksTest.TheAnswerToAnEarlierProbeDoesNotConfirmAnExclusion` shows that.
The first version left out a connection that was not yet subscribed, which seed 139 of a later commit hit; `AnExclusionDuringTheSubscriptionNeedsItsOwnAnswer` covers it.
