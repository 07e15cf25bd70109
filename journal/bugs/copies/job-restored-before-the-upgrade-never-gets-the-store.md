# What 0.2.0 restored has no store after the upgrade either

Date: 2027-01-09. Status: open.

**Who found it.** An independent check of the operator's tools.

**How it showed.** A job that 0.2.0 had restored on a cluster with a default store was lost with its workers after the upgrade.

**The cause.** That release recorded no store for what it restored, and the fix covers only new restores.

**The fix.** None was tried. The upgrade would have to give such jobs, tables and graphs the cluster's store, and record its file systems.

**The test.** The case of this name is expected to fail.

**The cost.** Back up and restore each of them once after the upgrade.
