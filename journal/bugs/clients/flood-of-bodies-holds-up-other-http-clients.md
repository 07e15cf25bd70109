# A flood of bodies held up other HTTP clients

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of limits and credentials, as `flood-of-bodies-holds-up-other-http-clients`. While 200 connections sent GETs with 1 MB of JSON, another certificate's lookup took 28 s.

**Cause.** The body of a request that takes none was parsed before the quota was asked, and to its end. Likewise a submission of 65 MiB could become a tree of 30 million values.

**Fix.** The quota comes first. The parser stops at the first unknown member, and after a million values.

**Test.** `JsonBodyTest`, which fails without the fix. The case holds.
