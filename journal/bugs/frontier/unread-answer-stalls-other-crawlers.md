# One unread answer kept other crawlers from its queues

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that caused it](frontier-lease-runs-out-inside-gateway.md), as `unread-answer-stalls-other-crawlers`. Another crawler got 8 of 1,000 hosts in 45 s.

**Cause.** Each extension of the waiting leases also started their queues' delays again.

**Fix.** It extends only the leases, so a delay runs as it did before that fix. A crawler that reads late may fetch within another's delay, as it could by reading at once and fetching late.

**Test.** `SlowClusterTest.answerThatWaitsForItsCrawlerKeepsNoOtherFromItsQueues`. **Cost:** none. **Affected:** 13fc7636 did not have it.
