# operations 9: `groups abandon 1 --accept-data-loss=false` abandons the group

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Exit status 0, and the titles were lost.

**Cause.** The flag was required, but its value was never read. CLI11 also reads `--flag=`, which an unset shell
variable gives, as true.

**Fix.** The value is checked. Every other flag was already bound to a variable. `--name=` is refused for every flag and
option. So is `--flag={}`, which CLI11 also reads as true and which the first fix missed.

**Cost.** None.

**Test.** `tests/reproductions/operations/abandon_ignores_refused_confirmation.py` fails on 0.2.0 and passed with the
fix. `test_invalid_command_names_the_cause_and_writes_nothing` has the empty values.
