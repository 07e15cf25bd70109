# A late repeat of an old completion ended another crawler's lease

Date: 2027-01-09. Status: fixed.

**Found by** reading [the design](../../decisions/frontier-retries.md), and then shown by a test. After nine completions of a URL with one date, a repeat of the first ended the present lease. An old "never again" could likewise finish a URL that had been brought back.

**Cause.** A URL forgot all but eight past completions. A forgotten one was told from a new one only if its date was earlier than the URL's.

**Fix.** A completion is forgotten only once that holds, or after 256 others. One that may have been forgotten ends no lease. The second rule alone would make a crawler that always gives one date wait out each term from its ninth fetch on; the first alone would let a row grow without bound.

**Tests.** `RepeatedCompletionTest.forgottenRepeatWithTheLatestDateEndsNoLease` and `oldRepeatWithALaterDateThanTheUrlHasChangesNothing`. Both failed without the fix.

**Cost.** None while a URL's dates grow. Otherwise it takes up to 2 KiB, and after 256 completions with one date its leases run to their end. That holds at once for a URL of which an earlier release has forgotten a completion with that date. A repeat from over 256 completions ago [could postpone or finish the URL until a later fix](old-repeat-postpones-or-finishes-a-url.md).
