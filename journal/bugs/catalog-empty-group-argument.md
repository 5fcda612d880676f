# operations 10: An empty GROUP argument drains and removes group 0

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Both commands exited 0.

**Cause.** CLI11 converts an empty string to 0, and a leading zero to octal.

**Fix.** One pass over all commands adds checks to every option: no empty value, and no number with a leading zero.

**Cost.** Scripts that pass an empty value for a default get exit status 2.

**Test.** `tests/reproductions/operations/empty_group_argument_removes_group_zero.py` fails on 0.2.0 and passed with the
fix. `test_invalid_command_names_the_cause_and_writes_nothing` has the octal cases.
