# core-6: A clock that was years ahead crashes every later owner

**Found by** an independent model-run test of the core.

**Symptom.** `std::bad_alloc` at the first admission after each restart.

**Cause.** The forecast allocated a bin for each second up to a recovered stream's phase.

**Fix.** A recovered phase is at most the present time, and the forecast ignores a start that is over an hour ahead, as
after a step of the running owner's clock.

**Cost.** None.

**Test.** The tester's script `wrong_clock_crashes_later_owners.py` failed before the fix and passed with it.
