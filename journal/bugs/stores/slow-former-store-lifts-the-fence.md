# A slow former store lifted the fence

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0. A replaced cluster was given another store, and the former took 25 s to answer. It acknowledged an update that was then in neither cluster.

**Cause.** A former store that was silent or failing for 2 s could be left. So could a bare mount point, which seemed to have no owner.

**Fix.** A store is left only on its answer, with its mount checked, or on `accept-records`. Until then reads last only as long as its lease.

**Cost.** Leaving a store that is away needs an operator.

**Tests.** `RecordHistoriesTest.fenceIsNotOutwaitedByChangingTheStore`, and the case `slow-former-store-lifts-the-fence`.
