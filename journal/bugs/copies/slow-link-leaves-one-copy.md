# A slow link passed for a cut, and a table was published with one copy

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the fixes to counting copies.

**How it showed.** A job ran on one of three workers, whose link carried 4 Mbit/s. Its table of 11 MB was published with one copy, and the loss of that disk destroyed it (`slow-link-leaves-one-copy`).

**The cause.** Each of the other workers asked for 16 chunks at once. The later ones timed out while the earlier ones arrived, and two such failures made a worker count as cut off.

**The fix.** A worker that has received any part of the file is not cut off. And one that copies a new file asks for no more at once than arrives in about a second (`SavedFileReader.pace`), so the copy is made.

**The test.** `CopiesTest.slowLinkIsNotTakenForACut`. Without the fix, the simulated job does not finish at all.

**The cost.** A job on one or two workers waits for its copies over a slow link, and for ever over one that keeps breaking in the middle of a file. Such a copy takes up to four more round trips. A worker's report has a new outcome.

**What is left.** A link that cannot carry one chunk of 128 KiB in 5 s [still counts as cut](slower-link-leaves-two-copies.md).
