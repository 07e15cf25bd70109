# A kernel that fills the heap

Date: 2027-01-04. Status: replaced by [isolation](../decisions/isolation.md).
`FullHeapIT`, `Headroom`, `RestartTest` and `Starvations` are no longer in the code.

**The problem.** Such a kernel must fail its own job, in bounded time, and leave the cluster whole. It did not. When
the loop was the one to find the heap full, the worker halted, and the job went on to the survivors. With a kernel
that kept what it took in a field, the first try lost the cluster and the job never ended.

## The loop cannot be kept from the wall

`theLoopOutlivesTasksThatFillTheHeap` had a thread fill 128 MB ten times beside a loop that allocates without
pause, and demanded that the loop never fail. Nothing in a JVM stops that thread, or keeps memory for another. An
action that is off the processor for the last few milliseconds of the fill wakes to a full heap.

| Shelter for the loop | Processes that survive, eight at a time on eight busy cores |
|---|--:|
| A softly held block ([before](../decisions/network-and-loop.md)) | 20 or 21 of 24 |
| The same, and pausing once the heap is 75% full and rising | 31 of 32 |
| The same, from 50% | 32 of 32 |

The last two rows are from a bare thread with the same workload, not from Netty's loop. An earlier pause only makes
the race rarer, and would stall healthy jobs, which load to well over half the heap. The one sure way to pass was
to swallow the error, and go on with an action half done. So that test was not restored, and `FullHeapIT` and
`RestartTest` check what a user sees instead.

## What happens now

Each step was needed by a soak of real processes, and we expected the first two to be enough.

1. **The process starts afresh** if Tessera's own code runs out of memory (`Restart`). It calls `execv`, which keeps
   the pid and trusts nothing. A new node within the old JVM was not built: the greedy threads would have lived on.
   Preparing the call costs about 50 ms of processor at start-up, in the background and without the caches.
2. **A few megabytes are held back** while kernels run, so that a failure can be described (`Headroom`).
3. **Lack of memory counts even if its epoch has ended.** Collections silence a worker, it is evicted, and its report
   then came too late, again and again.
4. **The next job is excused**, and tries again, if it runs out while a stopped job's kernels are still running.
5. **A worker that starts afresh twice** while a batch job gets no further fails that job (`Starvations`). With several
   threads, the other kernels took the headroom, and workers restarted for ever without a word.

## Evidence

Three workers with 256 MB each; every kernel fills the heap, with arrays of 8, 1,000 or a million references, and
drops or keeps them. Three such clusters shared eight cores on a loaded machine. `FullHeapIT` runs the same job.

| Threads a worker | Jobs | Failed with round and partition | With round and worker only | Longest | Restarts |
|--:|--:|--:|--:|--:|--:|
| 1 | 40 | 40 | 0 | 6 s | 5 |
| 2 | 25 | 23 | 2 | 27 s | 25 |
| 3 | 20 | 16 | 4 | 33 s | 31 |

After all 85, the next job ran and the cluster had the same three pids. The six without a partition all kept small
objects. Only 15 of the 85 came with a stack: a JVM keeps one for just its first four such errors, and the message
says so. A job that serves is exempt from step 5, and so could restart its workers again and again.
