# An upgrade took a bare mount point for the store if one worker was late

Date: 2027-01-09. Status: fixed. It was never released.

**Who found it.** An independent check of [a fix for a wait](upgrade-with-a-dead-worker-stops-updates.md), which caused it.

**How it showed.** The leader's machine ran two of three workers and lacked the store's mount. The third was half a minute late. An update was confirmed under the bare mount point, and lost with those two workers.

**The cause.** That fix let two workers prove the store, though both were beside the leader.

**The fix.** It was undone.

**The test.** The case of this name.
