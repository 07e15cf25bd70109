# Checkpoints beside slow machines and rounds

Date: 2027-01-10. Status: standing.

**The problem.** At the target a checkpoint of 84 MB a worker took 7.6 s, where its bytes need 1.5. The last file was always that of one of two VMs which had lost 60% of their processors.
Such a VM sent its own 105 MB, took 105 MB of others' stripes and wrote 190, all beside the rounds that waited for it. [Hedging](slow-holders.md) helps a file whose holder is slow, after a delay. It does nothing for the slow machine.

The aims were twice the time that the bytes need, and a delay to the rounds of under a quarter of one. **The first is met only by later checkpoints on a quiet machine, and the second is missed.**

## What changed

| Change | Why | Measured |
|---|---|---|
| A member that the balancer has measured as twice as slow as the median holds no part of others' large files | It halves that machine's traffic and writes, before any file has waited for it | Not timed. One VM of 8 that lost 60% of its cores made rounds only 1.4 times as long, and checkpoints took 0.8 to 1.3 s with or without the first version |
| Finding a dense table's values in a loop that the compiler vectorises | That was over half of packing, since four elements in five are sinks | 0.65 ns an element against 1.1, in a bare loop. Shifting the mask along took 4.2 |
| On several threads, the next round waits only for packing | It waited for a poll that found a core idle, and on a slow machine for up to two rounds | Not timed |
| A running batch job's store copy rests four times as long as it took, up to 30 s | Every checkpoint was sent a second time, and nobody waits for that copy | Not timed alone. The cost is an older copy if three holders of a file are lost |

A file drops the laggard's stripe while five holders remain, and otherwise takes a spare. Dropping adds a third to what the rest of the group receive, and a spare a fifth.
But a spare also adds sets of three disks that destroy a checkpoint, which matters when a tenth of the workers go at once. Either way any two disks can be lost.

**Wrong guess: that the median of a member's last four steps would do.** The first version (3eb213b7) measured that itself, and named a member of an even cluster in the simulator. The balancer's speeds replaced it, and know reserves too.

## Where it stands

| | Bytes need | A checkpoint | It adds to the rounds | A round |
|---|--:|--:|--:|--:|
| 8 workers of 4 cores, 34 MB each, links of 100 MB/s, before the second and third changes | 0.42 s | 0.70 to 1.11, and the first 1.3 to 1.4 | 0.28 to 0.33 | 0.32 to 0.37 |
| 128 one-core VMs, 25 MB each, a single run of 1e7c290fd | Not known | 1.4 to 3.1 | 1.1 to 1.9 | 1.3 to 1.9 |
| The same VMs, efe77a3a | Not known | 1.2 to 2.8 | About 2.3 | 1.6 |

On those VMs no machine was last twice in five checkpoints. With `--store` and faults, rounds 22 to 29 took 1.1 to 1.5 s, against 1.3 to 1.8 without either.

**Wrong guess: that the delay is the link's,** and that rounds need priority on it. By a profile, packing, encrypting, copying and writing take most of a round's processor time, and the cores are busy with the round.
So no order of sending can reach a quarter. Only fewer bytes or cheaper ones can.

## Not built

- **Leaving out which vertices are sources.** That could be worked out from the graph, and is 5.6 of each value's 40 bits. A segment could then not be read without the graph. All else that is saved is the totals themselves.
- **Holders chosen row by row,** by who has room. It needs another stored form, and another proof for two lost disks.
- **Groups formed anew without the laggards.** That is the most even, but opens new paths on a grid whenever a speed changes.
