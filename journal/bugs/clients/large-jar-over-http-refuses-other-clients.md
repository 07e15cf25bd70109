# A large jar over HTTP had other clients' requests refused

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of limits and credentials, as `large-jar-over-http-refuses-other-clients`. While one certificate submitted 20 MiB, 93% of another's lookups got 429.

**Cause.** A client that holds nothing is never refused, and was charged in full. A request beyond the whole capacity left less than nothing, so every other client got one request at a time. All of `FairQuota`'s users had that rule.

**Fix.** A client is charged at most half of what is free. The excess still counts against that client itself.

**Test.** `FairQuotaTest`, which fails without the fix. The case holds.
