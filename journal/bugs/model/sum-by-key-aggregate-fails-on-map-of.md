# An aggregate failed on `Map.of`

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `sum-by-key-aggregate-fails-on-map-of`. A merge may change its first
argument, and for an aggregate that was the first value that the thread's kernels had sent. An immutable map thus failed the job,
but only where one thread sent two.

The first value now passes through the codec, as every value of a table does. `SameAnswerTest.aggregateTakesImmutableMaps` shows
it. The cost, not measured, is one copy for each thread and aggregate in a round. No earlier result is wrong.
