# An emptied store never got a table of 0.2.0 again

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** After an upgrade the store was emptied. The table was not copied again, and was later lost with the workers.

**The cause.** A directory is made again only on the recorded file system, and format 9 recorded none for tables and graphs.

**The fix.** The leader records it as soon as it sees the copy. A store that was emptied before that cannot be told from a bare mount point, so `status` names it, and its `kept` directory must be made by hand.

**The test.** `ConfirmationTest.emptiedStoreGetsATableOfFormat9Again`, seen to fail without the fix.

**The cost.** One write of each such record.
