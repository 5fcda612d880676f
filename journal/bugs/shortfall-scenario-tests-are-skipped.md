# K55: The scenario tests are skipped without root

**Found by** a model-run review of the tests of 0.2.0.

**Cause.** `tests/integration/scenarios/test_scenarios.py` skipped itself, so a run without root passed without any test on shaped links.

**Fix.** Nothing is skipped. Without root the tests fail with the runner's message, "cannot create namespaces: ...; run as root", and the testing page says so. A user namespace
would not do, because the runner also needs control groups.

The other half, fuzzing that last ran before the final fixes, needed no change: `.ci/run` fuzzes every commit that it checks.

**Cost.** The whole test suite now needs root.
