# Accepting a store that was left started an empty cluster

Date: 2027-01-10. Status: fixed, before any release.

**Found by** an independent check of [the order of records](../../decisions/order-of-records.md). A move to a full store confirmed nothing. Lost controllers were given the first store, and the advised `accept-records` began an empty cluster.

**Cause.** That answer kept the controllers' records, even if they had none.

**Fix.** It takes the store's if they are later, and the message says which.

**Cost.** At most one more record or listing when a store changes.

**Tests.** The case `accepting-a-left-store-starts-an-empty-cluster`.
