# One answer had more than `max_urls_per_queue`

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients, as `frontier-answer-exceeds-max-urls-per-queue`. With a delay of 0 and large URLs, one `GetURLs` gave 1,514 URLs of a queue against a limit of 1,000.

**Cause.** Each step of a call took up to the limit from any queue that was below it.

**Fix.** A queue gives only what its live leases leave of the limit.

**Test.** `SlowClusterTest.laterStepTakesOnlyWhatEarlierOnesLeftOfAQueuesLimit`. **Cost:** a queue with leases out gives fewer URLs than before. **Affected:** no stored data.
