# At a high speed, the stored position is two units behind

**Found by.** An independent test of the clients and pages, by a model.

**How it showed.** At four times the speed, a resume during unit 34 started at unit 32.

**Cause.** The loader and the web page reported at most once a second, whatever the speed.

**Fix.** The loader divides its intervals by the speed, and reports when the speed rises. Above normal speed, the page also reports after each second of the film.

**Cost.** More reports while a viewer plays faster.

**Test.** `test_loader_reports_each_unit_at_a_high_speed` and `test_page_reports_each_unit_at_a_high_speed`.
