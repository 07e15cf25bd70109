# `--attach` missed a changed column of the source graph

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** After `import --graph web --keep clean`, a corrected column of `web` went unnoticed.

**Cause.** A job that saved a base forgot all the columns that it had read.

**Fix.** It remembers those that it copied from another graph, and notices if a copy is dropped.

**Test.** `RetriesTest.attachNoticesChangesToColumnsThatWereCopiedFromAnotherGraph`, seen to fail without the fix.

**Cost.** None.
