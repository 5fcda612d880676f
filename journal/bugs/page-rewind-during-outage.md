# W3: after a rewind during an outage, the resume is later than where the viewer left

**Found by** an independent model-run test of the player page.

**Symptom.** The title's card offers 0:50, and the film starts at 5:34.

**Cause.** No report of the rewind reached a gateway, and a resume used only the cluster's position.

**Fix.** The page also remembers the last acknowledged position. If it has since gone back, and the cluster's position is
still within 12 s of the acknowledged one, it starts at its own. Always preferring the page's position would undo another
device's progress.

**Cost.** Another device that ends within those 12 s is taken for none, so the film starts earlier than it left off.

**Tests.** `test_resume_follows_a_rewind_that_no_gateway_has_received` in `tests/browser/test_player_restarts.py`.
