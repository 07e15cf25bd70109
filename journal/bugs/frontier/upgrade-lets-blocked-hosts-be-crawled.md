# An upgrade let blocked hosts be crawled

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `upgrade-lets-blocked-hosts-be-crawled`. New URLs of `wiki.` or `[2001:db8:0:0::1]` came from a new queue without the block. A host with several stored spellings also kept several delays.

**Cause.** Keys and hosts were renamed by two different rules, and stored queues by neither.

**Fix.** [Stored queues are converted once](../../decisions/frontier-conversion.md), with their leases, blocks, delays and limits.

**Test.** `QueueKeysTest.upgradeKeepsBlocksDelaysAndLimits`, and the other tests of an upgrade there. It failed without the fix.

**Cost.** The first start after an upgrade or an old backup's restore reads every URL, and calls wait. Every recovery has one more, empty pass.
