# record-3: A title that is ingested again after `groups abandon` inherits a deleted film's positions

**Found by** an independent model-run history of clients' requests.

**Symptom.** A stream of the earlier, deleted film of that name was listed again and resumed in the new one.

**Cause.** The first version of a film was stored only with its versions, which leave with their last replica.

**Fix.** The title's record and its markers keep it too.

**Cost.** One additive field in each.

**Test.** `AbandonmentTest.ARestoredTitleDoesNotContinueAFilmThatWasDeletedBefore` fails without the fix. The tester's script passed with it.
