# IS NOT NULL no longer dropped null links

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs. With `--where 'outlinks IS NOT NULL'`, a null element failed the job.

**Cause.** An earlier fix replaced the test of the elements by that of the list.

**Fix.** Both are made.

**Test.** `LinkRulesTest.testThatTheListIsNotNullDropsItsNullElementsToo`, seen to fail without the fix.

**Cost.** None.
