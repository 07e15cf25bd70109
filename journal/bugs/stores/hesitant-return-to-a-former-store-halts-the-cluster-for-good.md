# A hesitant return to a former store halted the cluster for good

Date: 2027-01-10. Status: fixed, before any release.

**Found by** an independent check of [the order of records](../../decisions/order-of-records.md). The operator set a former store again, and then thought better of it. The cluster took its own claim there for a fence.

**Cause.** Claims were remembered only in memory.

**Fix.** The last 64 are among the records, each before it is written.

**Cost.** At most one more record or listing when a store changes.

**Tests.** The case `hesitant-return-to-a-former-store-halts-the-cluster-for-good`.
