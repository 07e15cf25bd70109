# A formula lost small sums beside a large one

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `formula-loses-small-sums-beside-a-large-one`. A ring's counts were 0 in place of 1, because of a clique that it is not connected to.

**Cause.** All of a round's messages were rounded to one unit.

**Fix.** Messages are [summed limb by limb](../../decisions/sums-in-limbs.md), until no bit is left.

**Test.** `IterateTest.eachSumIsAsPreciseAsItsOwnMessagesWhateverOthersAreSent`. It failed without the fix.

**Cost.** More passes over the edges, and more memory; see that entry.
