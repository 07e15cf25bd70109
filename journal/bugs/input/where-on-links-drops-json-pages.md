# A condition on links dropped the pages of a file without links

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the graph jobs. A part of `--changes` whose lists were all empty was dropped whole, so its pages kept their old links.

**Cause.** That of [the first link](where-tests-only-first-json-link.md).

**Fix.** The same. An input whose lists are all empty may also be asked for any field of them.

**Test.** `ColumnBindingTest.conditionOnLinksKeepsThePagesOfAFileThatLacksTheField`, `otherFilesShowWhichNameIsTheList` and `listsThatAreAllEmptyMayHaveAnyFields`, seen to fail without the fix.

**Cost.** None.
