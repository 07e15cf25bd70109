# `yarn up` started clusters that YARN would delete

Date: 2027-01-09. Status: fixed.

**Found by** a review of 0.2.0. A queue's limit on lifetime, or one restart of a ResourceManager without recovery, ended the application. YARN then deleted all that the cluster had saved.

**Cause.** The controllers' records are in the application's directories, and `up` only mentioned the limit.

**Fix.** `up` refuses both, unless it is given `--ephemeral`. [Keeping the records elsewhere was tried, and failed](../../decisions/yarn.md#outlasting-the-application).

**Later.** [The store now holds the records](../../decisions/records-in-the-store.md), and `up` starts an ended cluster again, also after `yarn application -kill`. It refuses only a cluster that can have no store.
