# Two numbers of JSON or CSV were compared as text

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the graph jobs. `clicks > bounces` held for 9 and 10.

**Cause.** Every value of those formats reached a condition as a string. Times with different separators or offsets were compared as text too, and `shard=10` beside `shard=1f` was a bad record.

**Fix.** Such a value is `Untyped`, and compares as what it spells. See [the decision](../../decisions/one-meaning-for-a-column.md).

**Test.** `ColumnBindingTest.numbersAreComparedAsNumbers` and `SameAnswerAsSqlTest`, seen to fail without the fix.

**Cost.** Two fields of CSV that hold codes of digits are now ordered as numbers; `lower(a) < lower(b)` orders them as text. A comparison of text first looks at its spelling, which was not timed.

**Since then** [stated types](../../decisions/stated-types.md) have replaced this fix, its cost and its tests.
