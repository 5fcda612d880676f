# operations 2: `groups add` formed two groups

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** After `groups remove`, it added two groups and exited 0.

**Cause.** It added its count to the groups in a status that was up to a second old.

**Fix.** It asks for `/v1/status?current=true`, which reads etcd first. Formation and removal of groups do the same.

**Cost.** Each of these requests takes up to 0.5 s longer. One new query parameter.

**Tests.** `tests/reproductions/operations/groups_add_forms_wrong_count.py` fails on 0.2.0 and passed with the fix.
