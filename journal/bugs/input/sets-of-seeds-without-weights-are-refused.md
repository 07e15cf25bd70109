# Sets of seeds without weights were refused

Date: 2027-01-09. Status: fixed.

**Found** by reading the code, and confirmed by a test.

**Cause.** A table of records needed all its columns.

**Fix.** With `withOptionalLastColumn`, a file with the columns `set` and `id`, and no others, has the weights 1. A null weight is still a bad record.

**Test.** `LinkRulesTest.setsOfSeedsNeedNoWeightsIfTheirColumnsHaveNames`, seen to fail without the fix.

**Cost.** None.
