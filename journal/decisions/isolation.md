# A job's code in processes of its own

Date: 2027-01-05. Status: partly replaced by [one-input-mechanism](one-input-mechanism.md) (what `--memory` bounds) and [judging-machines](judging-machines.md) (crashes).

**The problem.** A careless job could stop every other. `System.exit` in a kernel killed each worker in turn, and in a program
each controller. A cancelled kernel that spun kept its core. A job that outgrew the heap failed the `counters` job beside it in 5
of 8 tries, in spite of [five mechanisms](../replaced/full-heap.md) against that. Nothing inside a JVM stops a thread or keeps memory for another.

So, as in Spark, a job has a driver and executors. The choices below were made by reasoning unless they come with numbers.

## Where the processes are cut

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Shuffle | Executors listen on ports of their own, and talk directly | Through the worker: one port and shared connections, but every byte is copied twice more on a machine with one core |
| Checkpoint files | The executor reads and writes the worker's directory; the worker serves, repairs and removes the files | Through the worker: the same copies |
| The barrier | Stays in the controller. The driver asks for each step through a pipe | In the driver: it would need a port and credentials, and checkpoints and moves, which are decided between steps, would become a second protocol |
| A driver's life | One lease for an admission or an epoch, from a pool that resets it | One for the job: every message would need an epoch number, and a program that spins after its epoch has ended could not be killed |
| Finding executors | The leader asks at once, and heartbeats bring the addresses | Idle executors listed in heartbeats and bound by the first order: one round trip less, but two parties would hand out the same process |
| Executors' ports | Any free one, or `--executor-ports` | The ports after the worker's own: they would take those of other workers on the same host |

The program's history grows with each round and the leader needs it for checkpoints, so the driver sends only what has changed.

## Memory

A JVM's heap is fixed when it starts, and by default one job must be able to use nearly a whole machine. Fixed default budgets
cannot also let two jobs run: the second would wait behind the first, for ever if that one serves or hangs. So there are two kinds,
like Kubernetes' guaranteed and burstable pods. `--memory` is reserved and enforced. Without it a job reserves little and may
take what is left.

When those jobs take too much together, one must go. Killing the largest would let any small job kill the main one. Killing the
youngest would let an old leak kill every new job. The worker kills the one that has grown most against a ten-second average, and
one that serves last. That can still be the wrong one: a large job that is loading beside a leak that has stopped growing.
`--memory` is the remedy, and the docs say so.

A job that waits for memory holds none, because the leader asks for executors only once all workers show room. Two jobs that ask
at once are granted in the same order everywhere.

## Saying where a process died

The old reserves existed because reporting a full heap needs heap. HotSpot's fatal error log needs none, and has the thread's name
and Java frames, so children run with `-XX:+CrashOnOutOfMemoryError`, and a kernel's thread is named by its round and partition.
Real crashes are read the same way. A shutdown hook finds the thread that called `System.exit`. `Runtime.halt` leaves nothing,
and the leader names the round and kernel.

We expected the failing thread to be the kernel. In the first run of the five full-heap cases, it was once the event loop, with
a stack that said nothing. A sampler now takes the kernels' stacks each time that a heap over half full grows by a sixteenth.

An exit or a full heap fails the job at once: they would happen again, and three reloads of a large input would take longer than
the 30 s allowed. Crashes and kills are retried.

## Ending with the node

A child halts when its pipe closes, but a paused child reads no pipe. A shell that watches the pipe and kills a process group was
considered: it is one more process, and whoever pauses all of a node's pids pauses it too. The launcher uses
`setpriv --pdeathsig KILL` instead. Linux ties that signal to the parent's *thread*, so children are started from one that never ends.
Processes that a job starts are found by a variable in their environment, as Jenkins does.

A paused or silent executor is judged by its worker, not by the leader. Otherwise its peers would report it unreachable, the
leader would suspend the worker, and every other job there would move.

## What the simulator found

- **A late directive killed an executor that a newer one had asked for**, and a new leader began an epoch on executors that it had
  itself just released (5 of 2,500 seeds, as false faults). Requests now carry a stamp, and a worker's report counts only once it echoes that.
- **A refusal was lost** if the client's connection closed during a long admission; the client's retry was then a new admission.
  The outcome now goes to the latest copy of the request.
- Reporting to the worker at every second tick delayed the slow-machine detector enough to change which workers a job left out.
  Executors report at every tick.

## A large heap of small objects

Four kernels filled a heap of 7.2 GiB with linked arrays of 8 references, on a loaded machine. Filling took 22 s, and the JVM then
made one full collection of 6.6 s after another: the job failed after 42 and 44 s. A process that is silent but busy, with its
heap resident, is now killed after the time of one such collection, and the same job failed after 25 s. With a heap several
times larger, filling it takes more than 30 s by itself.

## What an overloaded machine showed

An independent check ran hostile jobs at a load average of 250. Two that filled their driver's heap did not fail within 30 s, and one driver was started
again. A later reading found two more holes.

| Fault | Cause | Change |
|---|---|---|
| A driver was started again after it had filled its heap | The rule above needs the heap's size, and the node did not know a driver's. So 20 s of silence counted as a crash, and crashes are retried | The launcher reports every child's heap. A process that is silent with its heap resident is out of memory, however little processor time it got |
| Filling took 47 s | 4 GiB of page faults, and a collector thread for each core, which also competed with the controller | 1 GiB by default, as in Spark, and two collector threads. `TESSERA_DRIVER_HEAP` raises it |
| `Runtime.halt` took three attempts, each with new JVMs on every worker | It counted as a crash | A crash leaves a report, a signal or status 1. Any other status is the job's own choice, and fails it at once |
| Processes that a job had started outlived `kill -9` of the node | Only the node looked for them | A shell script beside each node waits for a pipe to close, and then kills them. The kernel wakes it if it was paused with its node |
| Jobs without a budget passed the worker's memory by far | Memory was measured every 200 ms | Several jobs near the limit are measured every 10 ms |

Three jobs that filled their heaps on four threads each, on a worker of 2 GiB, peaked at 1.55, 1.53 and 1.41 times that before, and at 1.38 in all three runs after.
The rest is the allowance of 256 MiB for each JVM. It stays, because the main job and a frontier on one 4 GiB machine need it.

Running batch jobs at a lower priority would protect a frontier further. It was not built: an unprivileged process cannot raise its priority again for
the next job, and on an overloaded machine a hostile job would take longer still to fail.

With `--memory` the heap is the budget, and the JVM adds to it. Executors that filled budgets of 256 MiB, 512 MiB, 1 GiB and 2 GiB peaked at 357, 618, 1,140 and 2,185 MiB.
Three jobs without a budget, on a worker of 2 GiB, peaked at 3,097 MiB with the worker's own process.

`hostile_jobs` with seed 10601 was run twice after these changes. At beee715f every job failed in time, but **the scenario failed**: the frontier stalled for 1.33 s, against a limit of 1 s. That was
during the 20 s in which an unrelated job of 18 workers ran on the same cores, and the record's other long stalls fall in that time too. Nothing was changed for it. At d5af0dfd, on a machine that
was less busy, it held. `steadily_slow_worker` held on both commits.

## What it costs

`bench/isolation`, on 16 cores of a quiet 32-core machine: 500M `web` edges (seed 41), 4 workers of 4 threads, TLS, a checkpoint
every 5 rounds. Four runs each of 53a99d8 and its parent, in turn. All eight checksums of the ranks were equal.

| Median (range), s | Before | With job processes | Change |
|---|--:|--:|--:|
| Fresh processes | 12.5 (11.8 to 14.5) | 12.6 (12.1 to 13.2) | +1% |
| First run on a cluster | 12.2 (11.8 to 12.4) | 12.2 (11.5 to 12.4) | 0% |
| Second run | 10.2 (10.0 to 11.3) | 10.1 (9.6 to 10.4) | -1% |
| Third run | 9.6 (9.2 to 10.0) | 10.1 (10.1 to 10.3) | **+6%** |
| 2,000 light rounds of the ledger | 22.6 (21.0 to 23.8) | 27.4 (24.0 to 28.3) | **+22%** |

The aim was 5% at most on a cluster that has run the job before. The second and third runs together lose 1%, and the third alone
misses it. One possible cause is that an executor gives its heap back after each job and must fault it in again; that was not tested.
It cannot simply be left out, because a frontier that inherited such a process would seem to hold the whole machine.

A light round costs 2.4 ms more. It wakes six more threads, since each direction of the driver's pipe has a writer and a reader
besides the loop. A Unix socket served by the loops themselves would leave two; it has not been built. Writing from the
controller's loop directly was rejected, as a paused driver could then block it; [light-rounds](light-rounds.md) has a safe way.

An idle worker is 97 MB resident, an idle executor 122 MB and an idle driver 80 MB.

`faults/check PACKAGE DIR --only hostile_jobs` ran twelve such jobs beside the usual load, on a machine with a load average near 50.
Each had failed or been cancelled within 7 s, no other job recovered, and the frontier's longest stall was 0.19 s.
