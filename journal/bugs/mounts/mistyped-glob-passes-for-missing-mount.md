# A mistyped glob passed for a missing mount

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of [the fix that caused it](leader-without-mount-refuses-new-job.md), before it was released.

**How it showed.** `--input 'crawl/day=*/*.tsv'` without a match waited 150 s, and then blamed the leader's mount (`mistyped-glob-passes-for-missing-mount`). A valid output under `run[1]` was refused in the same way.

**The cause.** The leader took the path literally, and found nothing at `crawl/day=*`. The workers that it asked took it for a glob, and found files.

**The fix.** The workers take it literally too. A mount that is really missing lies above the first wildcard, so it is still noticed.

**The test.** `JobFateTest.globThatMatchesNothingIsRefusedAtOnceThoughItsDirectoriesMatch`.

**The cost.** None.
