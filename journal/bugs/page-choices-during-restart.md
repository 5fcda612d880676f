# W6: choices during a restart of the engine are dropped

**Found by** an independent model-run test of the player page.

**Symptom.** A subtitle choice just after a change of format returns to Off, and the Left key does nothing.

**Cause.** `chooseItem` asked the engine for its menus, which it has only after its first frame.

**Fix.** The page keeps the menus that it has drawn, stores the choice by its key, and starts the engine again with it.
[W1](page-keys-lose-position.md) covers the Left key.

**Cost.** One more start of the engine for such a choice.

**Test.** The second half of `test_keys_and_choices_during_a_start_of_the_engine_apply_to_the_position`.
