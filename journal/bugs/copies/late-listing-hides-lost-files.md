# Updates were acknowledged on top of files that a slow disk had lost

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent reading of the manual's caveats.

**How it showed.** In the simulator, every copy was deleted while listings took a second. An update was acknowledged, and a worker's restart then lost the job's state.

**The cause.** A listing that failed or came 0.5 s late counted as having found every file, and so did all in the next 5 s.

**The fix.** Such a member reports that it could not look. A serving job then builds on none of those files, and writes their contents again from memory. The copies are not called bad, since a restore may need them. A fixed wait of 3 s was tried first, and broke two tests that allow a hung disk 1 s. So the wait grows with the bytes that would be written again. Holders outside the job still look only every 5 s. A member has and checks a copy of every file, so a loss takes its disk as a third.

**The test.** `CopiesTest.updateIsNotAcknowledgedOnTopOfLostFilesWhoseListingIsLate`, seen to fail without the fix.

**The cost.** A disk that hangs delays one checkpoint of a serving job by 0.5 s and a second for each 25 MB that it holds, up to 10 s, and then by the writing of that data. Not measured on real disks.
