# `yarn up` started clusters that YARN would delete

Date: 2027-01-09. Status: fixed in part.

**Found by** a review of 0.2.0. A queue's limit on lifetime, or one restart of a ResourceManager without recovery, ended the application. YARN then deleted all that the cluster had saved.

**Cause.** The controllers' records are in the application's directories, and `up` only mentioned the limit.

**Fix.** `up` refuses both, unless it is given `--ephemeral`. [Keeping the records elsewhere was tried, and failed](../../decisions/yarn.md#outlasting-the-application).

**What is left.** `yarn application -kill`, which `YarnIT.recordsOutlastAKillOfTheApplication` shows. YARN's protocol does not say whether the ResourceManager recovers, so `up` believes the client's `yarn-site.xml`.

**Test.** `LifetimeTest`, and the case of this name, which was seen to fail without the fix. It also restarts a ResourceManager that recovers.

**Cost.** Hadoop's own default is no recovery, so such a site must turn it on, or give `--ephemeral`.
