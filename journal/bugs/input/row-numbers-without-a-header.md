# Row numbers without a header were read as sources

Date: 2027-01-09. Status: partly fixed.

**Found** by reading the parsers. `row,source,target` passed for `source,target,weight`.

**Cause.** Both are three integers.

**Fix.** `RowNumbers` asks for `--columns` if 20 or more first lines count up from 0 or 1 and the third column looks like ids. Counting up alone would refuse weighted chains, rings and trees.

**Test.** `AmbiguousTextTest.rowNumbersBeforeTwoIdsAreNotTakenForSources`, seen to fail without the fix.

**Cost.** A graph with one link a page, in order, and integer weights as large as its ids, needs `--columns 0,1,2`. Open: shorter files (`rowNumbersOfAShortFileAreNotTakenForSources`), and vectors.
