# clients-8: A playlist request after a gateway restart shortens a pause to 30 s

**Found by** an independent model-run test of the clients.

**Symptom.** The unpause was refused.

**Cause.** A takeover cleared the stored pause, and the new gateway knew nothing of it.

**Fix.** A takeover keeps the pause, and its grant tells the gateway.

**Cost.** A grant field.

**Test.** The tester's script `takeover_forgets_pause.py` failed before the fix and passed with it.
