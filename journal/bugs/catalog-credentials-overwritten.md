# L16: `keys generate` overwrites `gateway-keys.json`, and `certificates create-ca` overwrites `ca.crt`

**Found by** a model-run follow-up of other tests' leads.

**Symptom.** Both exited 0.

**Cause.** Only one file of each pair was checked.

**Fix.** Both are checked before either is written.

**Cost.** None.

**Test.** `tests/reproductions/leads/key_generation_overwrites_files.py` fails on 0.2.0 and passed with the fix.
