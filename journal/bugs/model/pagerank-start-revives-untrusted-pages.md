# `--start` took a tiny rank for a missing one

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `pagerank-start-revives-untrusted-pages`. With `--seeds`, pages that no seed reaches got 1/N when the job started from earlier ranks.

**Cause.** `EarlierRanks` took any rank below a millionth of 1/N for a new page.

**Fix.** It asks whether the page has an earlier rank. Ranks whose sum is too small to scale exactly are refused.

**Test.** `PageRankTest.pageWhoseEarlierRankIsZeroIsNotTakenForNew`. **Cost:** none was measured. **Affected:** ranks from `--seeds` with `--start` or `--start-table` that had not converged.
