# A page that closes after its gateway's death keeps its reservation

**Found by.** An independent test of the clients and pages, by a model.

**How it showed.** A paused viewer closed the tab after one of two gateways had died. The stream stayed reserved for the 30 min of a pause.

**Cause.** The stop went to the current gateway, and the page was gone before a failover. A paused loader sends nothing that would notice the death.

**Fix.** After `pagehide`, a report goes to up to three gateways at once, also from the web page. It is never repeated, so a page that returns from the back/forward cache does not send an old stop either.

**Cost.** Up to two more requests for each closed page.

**Test.** `test_leaving_the_page_ends_a_pause_after_its_gateway_died`.
