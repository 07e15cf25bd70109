# A very old repeat postpones or finishes a URL

Date: 2027-01-09. Status: fixed on 2027-01-10.

**Found by** reading [an earlier fix](forgotten-completion-ends-a-lease.md), and then shown by a test. A URL was finished, brought back, and fetched over 256 times with one date. A repeat of the first completion finished it again.

**Cause.** Completions whose dates had passed pushed out those that could still do harm.

**Fix, in part.** The two kinds are counted apart. What is left takes over 256 later completions that each finished the URL or have a date still to come.
That was thought to have no fix in a bounded row, until [a full row answered `FAIL`](../../decisions/remembered-completions.md): URLFrontier's completions carry no lease and no order, so a forgotten one looks exactly like a new one. Refusing doubtful ones would mean that the URL could never be finished again. Keeping all would let a crawler that finishes a URL at each sighting grow its row without bound.

**Tests.** `RepeatedCompletionTest.repeatDoesNotPostponeOrFinishAUrlHoweverOftenThatWasFetchedSince`, seen to fail without the fix, and `repeatDoesNotFinishAUrlThatWasFinishedAndBroughtBackHundredsOfTimes`.

**Cost.** Such a URL's completions take up to 4 KiB, not 2.
