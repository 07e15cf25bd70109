# An abandoned change of store marked the present one as left

Date: 2027-01-10. Status: fixed, before any release.

**Found by** an independent check of [the order of records](../../decisions/order-of-records.md). The setting was removed and put back while the store hung. The mark landed later, and stopped the next leader and `--from-store`.

**Cause.** Nothing recorded that leaving had begun.

**Fix.** The place is listed before it is marked. A leader that finds its own place listed claims the next generation, which voids the mark whenever it lands.

**Cost.** At most one more record or listing when a store changes.

**Tests.** The case `abandoned-change-of-store-marks-the-present-store-as-left`.
