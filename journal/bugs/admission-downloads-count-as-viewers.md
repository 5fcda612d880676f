# One download gave an idle group a capacity of 1,000,000 and of 0

**Found by** a review of the design, by a model.

**Symptom.** The status showed a capacity of 1,000,000, and `titles prepare` failed with "capacity for 0".

**Cause.** The mean load of a stream was the total load over all reservations, which include downloads although those have none.

**Fix.** The mean counts only the reservations that have a load.

**Test.** `test_downloads_do_not_change_the_groups_capacity`.
