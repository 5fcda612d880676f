# operations 12: `--check` accepts files with which the daemon refuses to start

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Misspelled values and missing keys passed.

**Cause.** Those values were validated by the components, after `--check` had returned.

**Fix.** Keys with fixed values list them in `VisitFields`, so the error has the file and line. Required keys, the name
and the advertised addresses are checked before `--check` returns.

**Cost.** None.

**Test.** `tests/reproductions/operations/check_accepts_invalid_configuration.py` fails on 0.2.0 and passed with the
fix.
