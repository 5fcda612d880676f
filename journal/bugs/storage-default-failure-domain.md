# LIM-15: Without `failure_domain`, one machine could hold a whole group

**Found by.** A limit that the journal had recorded; a model-run test reproduced it.

**Symptom.** Three nodes of one machine formed a group, without any message.

**Cause.** The default domain was the node's name.

**Fix.** It is the node's advertised host. A slot that already shares its domain may still be given to a spare of that
domain, so an existing group on one machine keeps its spares.

**Rejected approaches.** The machine's host name would also catch several addresses, but cloned machines often share
one, and would then be refused.

**Cost.** A new group on one machine needs explicit, distinct domains. A machine that gives each node its own address
needs the setting too.

**Tests.** `tests/reproductions/known/default_failure_domain_allows_one_host.py` fails on 0.2.0 and passed with the fix.
