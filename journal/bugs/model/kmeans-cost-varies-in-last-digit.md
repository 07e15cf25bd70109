# The cost that k-means reports varied in its last digit

Date: 2027-01-06. Status: fixed.

**Found by** [a tester of faults](../../checks/f0d84057.md). A round that was repeated after a recovery reported another `cost`, though every bundled job promises the same bits.

**Cause.** It was a plain sum, since `Merge.exactSum` needs a bound that k-means cannot know. So was the `offered` that PageRank reports for earlier ranks.
The other plain sums of doubles in bundled jobs take one update a key in each round, so their order cannot vary.

**Fix.** The cost is added up without rounding, in an `ExactTotal`. That class is in the API, because a jar that holds k-means can load nothing else. Each earlier rank is rounded to a multiple of 2^-50 for `offered`, so that its sum is exact too.

**Tests.** `BundledJobsIT.reportedSumsHaveTheSameBitsHoweverTheWorkIsDivided`, `ArithmeticTest` and `ExactTotalTest`.

**Cost.** A few integer operations for each point in a round, not measured. **Affected:** the last digits of those two figures in events and on the console. No output depended on them.
