# Removed ids that matched nothing went unnoticed

Date: 2027-01-09. Status: fixed.

**Found** by reading. A list for `--removed` in the wrong spelling removed nothing, and the job said nothing.

**Cause.** The merge of rows dropped such ids without counting them.

**Fix.** Each merging task reports how many distinct ids had no row, and the first load notes the sum. To refuse them would be wrong: a nightly list may well name pages that are already gone. A page that is only a target counts too, since it has nothing to lose.

**Test.** `ListsOfIdsTest.removedIdsThatMatchNoSourceAreCounted` and the one after it, seen to fail without the fix.

**Cost.** A first load with `--removed` collects the tasks' reports and records one more decision. That was not timed.
