# Many filtered counts held up another client's listing

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of [the fix that caused it](frontier-filter-stalls-all-crawlers.md), before it was released.

**How it showed.** Beside 1,024 small `CountURLs` with a filter, a `ListURLs` of 1,000 URLs took over 30 s, against 4 s (`filtered-counts-hold-up-listings`). No answer was wrong.

**The cause.** Counts and listings waited in turn for the same four places.

**The fix.** Each kind has four of its own. A flood of listings still delays other listings, as the reference says.

**The test.** `SlowClusterTest.filteredCountsThatWaitLeaveRoomForAListing`.

**The cost.** Filtered counts still take turns. That tester measured 150 a second with 1,024 open, against 1,300 on a984cfef, in one run on a shared machine.
