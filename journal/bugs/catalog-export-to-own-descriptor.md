# commands-4: `export -o /dev/fd/N` exits 0 without output if N was not inherited

**Found by** an independent model-run test of this release's fixes.

**Symptom.** The film went to one of the command's own descriptors.

**Cause.** The fix of operator-8 did not check the descriptor.

**Fix.** It must be open when the arguments are parsed.

**Cost.** None.

**Test.** `export_writes_to_own_socket.py` passed with the fix.
