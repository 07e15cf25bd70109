# With changes and `--normalize`, a removed page stayed

Date: 2027-01-09. Status: fixed.

**Found** by reading the code, and confirmed by a test. On a saved graph that is not normal, `--removed` with `http://C` left that page its links.

**Cause.** Only the normal form was removed.

**Fix.** On such a graph both spellings go. Removing only the written one would miss the pages of graphs that 0.2.0 normalized, which have no mark, and those that normalized changes added.

**Test.** `LinkRulesTest.removedPageOfAGraphThatIsNotNormalGoesDespiteNormalize`, seen to fail without the fix.

**Cost.** The list is read twice there, and the note on ids that remove nothing counts each spelling.
