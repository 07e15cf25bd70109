# What a byte costs on real machines

Date: 2027-01-10. Status: standing.

**The questions.** At the target a worker spends 348 core-seconds outside the job's own code, on 38 GB of network and 48 GB of disk, and an unknown part of the job's 701 on copying and encrypting them.
One machine has neither a link nor such a disk. Which parts of that are ours to save? And what does the output wait for? Eight workers of four cores, with the target's share each, are enough to answer both.

Eight DataNodes cannot show how unevenly a wide store is loaded. So a second cluster has 24 workers and 24 DataNodes. It asks whether fetching ahead ends the scan's waits, what the output's threads wait for,
what a smaller young generation saves, and what a death in the merge costs.

A third has half of the target's width, and its faults. It asks what each of those costs once repairs run beside the remaining tasks, which 24 workers cannot show, since a tenth of them is only two.
