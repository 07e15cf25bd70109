# Notice on a slow link lost a table

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of durability.

**How it showed.** One copy of a table took 15 s of the 25. The leavers exited with 0, and the table was lost.

**The cause.** Three new copies shared the link, and none counted until all were done. The exit status was always 0.

**The fix.** A file that only leavers hold first gets one copy over the network. The leavers write the other two from their own disks, and other hand-overs wait. A worker that did not get that far exits with 3.

**The test.** `NoticeTest.slowLinkCarriesOneCopyOfEverythingFirst`, which failed without the fix.

**The cost.** Such a file is copied in two steps.
