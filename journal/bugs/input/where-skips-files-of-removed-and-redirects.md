# A condition skipped files of removed pages and redirects

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. With `--where 'status = 200'`, Delta tables of redirects (301) and removed pages (404) were ignored.

**Cause.** Every table of a graph was listed with the condition.

**Fix.** Only edges and changes are.

**Test.** `LinkRulesTest.conditionSkipsNoFileOfATableOfRemovedPages`, seen to fail without the fix.

**Cost.** None.
