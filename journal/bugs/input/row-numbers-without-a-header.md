# Row numbers without a header were read as sources, or as a dimension

Date: 2027-01-09. Status: fixed.

**Found** by reading the parsers. `row,source,target` passed for `source,target,weight`, and `row,x,y` for a vector of three dimensions.

**Cause.** Both readings are well-formed.

**Fix.** `RowNumbers` asks for `--columns` if the first lines count up from 0 or 1 and the rest speaks for row numbers. Counting up alone would refuse weighted chains, rings and trees.
From 20 lines on, it is enough that the third column looks like ids. In fewer, the last two columns must make a graph without loops or repeats, and share their values or both lie far above the first.
A job that uses no weights refuses any first file of three whole numbers that counts up, since nothing then speaks for a weight; only lines that all end in the same positive number are read. At first that held only for fewer than 20 lines that end in 1, and an independent check found a ring of 30 refused (`equalWeightsAreIgnoredInALongRing`).
Vectors are refused from 20 lines on, or sooner if all the other numbers have fractions. Row numbers before two URLs were always a bad record, since a URL is no weight.

**Test.** `AmbiguousTextTest`: `rowNumbersBeforeTwoIdsAreNotTakenForSources`, `rowNumbersOfAShortFileAreNotTakenForSources`, `thirdColumnAfterRowNumbersIsNotIgnoredAsAWeight` and `rowNumbersAreNoDimensionOfVectors`, seen to fail without the fix.

**Cost.** A graph with one link a page, in order, and integer weights that look like its ids, needs `--columns 0,1,2`. In a job without weights, any such graph with unequal integer weights does. So do vectors whose first dimension counts up.

**Since 2027-01-10,** with [bound dialects](../../decisions/bound-dialects.md), `Doubts` refuses any first column that may be a key, whether or not it counts, and equal weights too (`threeWholeNumbersWhoseFirstMayBeAKeyNeedTheirColumnsStated`). In a job that asks for weights, `0 1 2` has one reading.
