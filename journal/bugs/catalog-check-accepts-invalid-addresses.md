# procedures-5: `--check` accepts addresses and rates that stop a daemon or its group

**Found by** an independent model-run test of the documented procedures.

**Symptom.** A node with a port in `viewer_advertise_host` was `active`, but no viewer reached it. A spare with `link_mbit = 0` stopped its group's admissions.
Other mistakes passed `--check` and failed at the start.

**Cause.** The reader of configuration files knew no syntax for addresses, and the rates had no minimum.

**Fix.** Each key with an address names its syntax, so the error has the file, line and key. A node's `link_mbit` is at least 1; `disk_mib_s` and a gateway's `link_mbit` are at least 0.01. A gateway's name is checked.

**Cost.** A daemon with such a value, even in one of several `headends`, no longer starts.

**Test.** `AddressSyntaxTest`, and `procedures/check_accepts_invalid_addresses.py`, which the tester saw fail without the fix.
