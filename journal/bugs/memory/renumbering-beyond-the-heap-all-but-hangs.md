# Renumbering beyond the heap all but hung

Date: 2027-01-09. Status: fixed.

**Found by** a review of 0.2.0, as the limit of [an earlier fix](renumbering-reads-disk-for-each-link.md). A saved graph with text ids hardly loaded once its changes added or dropped a name for every 15 bytes of heap. So did `--by host` and `--internal-weight` with as many hosts.

**Cause.** What exceeded a third of the heap lay in a file, and each link looked its target up there, with one read of the disk.

| Option | Why not, or why |
|---|---|
| Sort each batch's ids | A batch has 32,768 links, and the file had about as many pages |
| Larger batches | By estimate, with a heap of 8 GB, 16 threads and 2 GB in the file, they still read over 1 KB for each link |
| A denser encoding | It only moves the limit |
| Sort the links by target, and back | Two more sorts, which would have to restore the order within each row |
| **A partitioned join that keeps the order** | Chosen |

**Fix.** `DiskJoin` stores a task's rows, queues their ids by slice of the file, answers one slice at a time, and replays the rows. A task reads the file at most once, in pages of 20 KB. Its batches come out as they went in, so no result depends on the heap.
A kept column of ids, which was renumbered in the same way, now asks in ascending order.

**Test.** `StepFunctionTest.renumberingBeyondTheHeapDoesNotReadTheDiskForEachFewLinks`, which was expected to fail, and the test after it. Every second worker of the simulator takes the join.

**Cost.** None while the function fits. Beyond that, temporary files of up to 20 bytes for each link of a running task. Every worker still fetches the whole function. **Affected:** no result.
