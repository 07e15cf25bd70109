# A silent DataNode

Date: 2027-01-04. Status: standing.

**The problem.** In the run that we measure, a machine dies silently, and it is a DataNode too.
The NameNode goes on offering it. With one of four DataNodes stopped (`kill -STOP`), Hadoop's own
shell took 67, 68 and 72 s to write 20 MB, and 63 s to read 138 MB. The whole job has 120 s.

## Options

Only the stock client and the last option were measured. The others were set aside on what Hadoop's
client is known to do.

| Option | Why not |
|---|---|
| Shorter socket timeouts | A write pipeline adds a fixed 5 s for each DataNode, and which one is blamed depends on the DataNodes' own timeouts, which are not ours to set. And a busy one-core DataNode would fail |
| Hedged reads | Each read pays the threshold again, a busy cluster gets twice the reads, and writers gain nothing |
| A short stale interval on the NameNode | Not ours to set either, and no help for a block that is being written |
| Ask, then start again (kept) | |

**What we do.** Every transfer runs on another thread, which also makes it interruptible. After
0.4 s without progress we ask its DataNodes, over their RPC port, whether they are there. One that
has not answered 1.5 s later is a suspect until it does. The transfer starts again, a write from a
spool on the local disk. A thin layer before the NameNode keeps suspects out of new blocks and puts
them last for reads. Hadoop's timeouts stay long, and the last attempt simply waits, so being slow
is never an error ([later changes](hdfs-output.md)). Avoiding suspects never leaves a block with fewer than two copies.

## Results

`bench/storage/WriteFiles.java` and `ReadLinks.java`, four DataNodes with Hadoop's default timeouts
on one busy machine, one run each.

| Case | Result |
|---|---|
| One DataNode silent, 8 files of 20 MB | 3.8 s in all; the first file 2.5 s |
| One DataNode silent, reading 30M links | 4.8 s with the client's warm-up; then 1.7 and 1.6 s |
| All four stopped for 2.5 s in every 2.8 s | Reads and writes finished; each started again once |
| One killed during 2 files of 400 MB, then another, leaving two | Finished, by Hadoop's own recovery |
| Moving 1,000 files, 32 at a time | 0.4 s |
| First contact, loading Hadoop's classes | 1.7 to 3.7 s, once a process |

**The price.** We use `DFSClient` and the NameNode's protocol, which Hadoop calls private, so a new
Hadoop version needs the tests in `interop/`. The spool stops at 256 MiB a file; beyond that, a
death in the middle of a block costs Hadoop's minute.

## A starved client

With six jobs on each one-core VM and no fault, an independent check saw workers give up on an idle NameNode, and write their parts again because a healthy DataNode "does not answer".
The limits counted time in which the client itself could not run. They now grow with the machine's load average, from three tasks a core, to at most six times their length (`Patience`).
A thread that checks how late it wakes would not have shown this, because the scheduler favours threads that mostly sleep.
