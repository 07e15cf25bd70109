# A night without changes was refused for a table

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the connectors. If `--where` skipped every file of the table given as `--changes`, the input was "empty".

**Cause.** Whether changes are empty was guessed from their directory, before they were split.

**Fix.** They are split, and may have no splits. That holds for `--removed` and `--redirects` too. A directory whose only files may lie in a hidden one is still refused.

**Test.** `LakeTablesTest.changesOfWhichTheConditionRulesOutEveryFileChangeNothing`, seen to fail without the fix.

**Cost.** None.
