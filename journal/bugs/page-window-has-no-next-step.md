# For a title outside its window, the page blames the catalog and offers a useless retry

**Found by.** An independent test of the clients and pages, by a model.

**How it showed.** The title's link showed "The catalog cannot be loaded" before the date, and its card a "Try again" that could not help.

**Cause.** The page treated the refusal like any other.

**Fix.** It names the date and the next step, and offers no retry.

**Test.** `test_link_of_a_title_before_its_window_names_the_next_step` and `test_names_the_window_of_a_closed_title`.
