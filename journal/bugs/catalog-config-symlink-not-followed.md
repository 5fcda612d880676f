# operator-5: Keys and certificates are not reloaded when the configuration directory is switched by a symlink

**Found by** an independent model-run test of this release's operator tools.

**Symptom.** A removed key kept working.

**Cause.** The paths were relative to the working directory, which resolves the link once.

**Fix.** They are prefixed with the directory as it was given, so each reload follows the link again.

**Cost.** None.

**Test.** `replaced_config_directory_is_not_reloaded.py` fails on 0.2.0 and passed with the fix.
