# A disk was named slow for a few small writes

Date: 2027-01-10. Status: fixed.

**Found by** `SlowMachinesTest.clusterThatIsSlowEverywhereLosesNobody`, when an unrelated change shifted the simulator's timing.

**Cause.** One sample's cost was compared with the median of averages, and the two have different floors: 1/64 MiB and 8 MiB. So on slow disks every sample of a small write is an outlier.
A disk that was only twice as slow as the others had two seconds of them after a move, and the short tail of another's write passed for a healthy disk.

**Fix.** A disk is named only if its own average also exceeds the median by the margin for disks, which is 8. Storage still avoids it after two seconds of outliers.

**A wrong guess.** A margin of 2.5 was not enough. The disk had more to read than the others, and its average was 6.7 times the median. So this measure remains weak for small writes.
