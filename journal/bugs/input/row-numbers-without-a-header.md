# Row numbers without a header were read as sources, or as a dimension

Date: 2027-01-09. Status: fixed where the lines can tell.

**Found** by reading the parsers. `row,source,target` passed for `source,target,weight`, and `row,x,y` for a vector of three dimensions.

**Cause.** Both readings are well-formed.

**Fix.** `RowNumbers` asks for `--columns` if the first lines count up from 0 or 1 and the rest speaks for row numbers. Counting up alone would refuse weighted chains, rings and trees.
From 20 lines on, it is enough that the third column looks like ids. In fewer, the last two columns must make a graph without loops or repeats, and share their values or both lie far above the first.
Vectors are refused from 20 lines on, or sooner if all the other numbers have fractions. Row numbers before two URLs were always a bad record, since a URL is no weight.

**Test.** `AmbiguousTextTest`: `rowNumbersBeforeTwoIdsAreNotTakenForSources`, `rowNumbersOfAShortFileAreNotTakenForSources` and `rowNumbersAreNoDimensionOfVectors`, seen to fail without the fix.

**Cost.** A graph with one link a page, in order, and integer weights that look like its ids, needs `--columns 0,1,2`. So do vectors whose first dimension counts up.
No rule can tell all: `0 1 2` and `1 2 3` are both a weighted path and a numbered one, and are read as the first (`rowNumbersOfAShortPathAreNotTakenForSources`, which is expected to fail).
