# K15: A failed small allocation in libavformat calls crashes the process

**Found by.** The project's review of its libavformat calls.

**How it showed.** By reading only.

**Cause.** The results were not checked.

**Fix.** `CheckAllocation` throws `std::bad_alloc` for each of them, as `new` does.

**Cost.** None.

**Tests.** `src/media/demux/allocation_test.cc` makes every allocation of libav fail.
