# What 0.2.0 restored had no store after the upgrade either

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** A job that 0.2.0 had restored on a cluster with a default store was lost with its workers after the upgrade.

**The cause.** That release recorded no store for what it restored, and the first fix covered only new restores.

**The fix.** The upgrade gives the cluster's store to every serving job of 0.2.0, table and kept graph that has none. A restored graph cannot be told from others, and nothing can opt out of a default store. The leader makes the store's directories, and records their file systems once a worker has seen them too. Doing this whenever a store is set was rejected: a mistyped `cluster up --store` would stop every running job's updates.

**The test.** `ConfirmationTest.upgradeGivesTheClustersStoreToAJobAndATableThatHaveNone`, which failed without the fix, and the case of this name.

**The cost.** Such a job's updates now wait for the store. Tables and graphs are copied once, in the background.
