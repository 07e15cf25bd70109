# The target on a new seed

Date: 2027-01-10. Status: standing.

**The question.** Every run at the target's size has used one seed. Does the build that is to be released meet 600 s under the faults on a new one, with the bits of a run without faults?
And what have the changes to repairs and to the price of moves done to the 50 s that a death cost while partitions were built?
