# runbooks: `nodes replace` exits 1 after a lost response, and a loss of etcd resets a preparation's order

**Found by** an independent model-run test of the runbooks, and by the audit of repeated requests.

**Symptom.** The repetition got "no node named ... holds a slot", although the replacement had taken effect. After a loss of etcd, a
late release ended a later preparation.

**Cause.** A repetition was executed again, not recognized. A preparation's command number was only in etcd.

**Fix.** A command whose number a slot already has succeeds without a change. The markers keep a preparation's number, and the stamp keeps the highest.

**Cost.** One more etcd write for each `titles prepare` and `titles release`. Additive fields.

**Test.** `LateCommandTest.ARepeatedReplacementSucceeds` and `.AReleaseDoesNotUndoALaterPreparation` fail without the fix. The tester's script passed with it.
