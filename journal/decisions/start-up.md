# Starting and stopping a local cluster

Date: 2027-01-04. Status: standing.

**The problem.** `run` without `--cluster` starts six JVMs for the main job, and their start counts in its
time. The aim was under 1.5 s for everything outside the job itself. The first demo took 7.0 s for a job of
3.4 s.

**How it was measured.** PageRank on three links, one iteration, 4 workers of 4 threads, on 16 cores; the
variants interleaved. Other work kept the machine's load near 60 on 32 cores throughout, so the wall times are
inflated and the CPU times are the better guide. A log of class initialisation gave each process's timeline.

| Variant | Wall, s | CPU (user), s |
|---|---|---|
| Processes started side by side, no cache | 3.7 to 4.5 | 10.9 to 11.9 |
| The JDK's ahead-of-time cache, one for each kind of process | 2.9 to 3.5 | 8.1 to 8.8 |
| And the three changes below | 2.6 to 3.2 | 6.2 to 6.5 |

The cache alone gave less than expected. The timelines showed why:

- **picocli was not in it.** Its classes are in Java 5's format, which the JVM does not cache, and parsing is on
  the critical path twice: in `run`, and again in each process that it starts. `ClassVersions` raises the format
  before training. A command that only parses went from 0.42-0.47 s to 0.21-0.40 s. The alternative, a second
  hand-written parser for the child processes, would have helped only half of the path.
- **Workers cached no lambdas.** With `--add-modules jdk.incubator.vector` the JVM turns off class linking in the
  cache, so each worker made about 750 lambda and method-handle classes while the job waited. A throw-away
  cluster now adds the module only for k-means or a jar that names it. A lasting worker always has it.
- **Exit took 330 ms.** The JVM waits about 300 ms for threads in native code, and the client's was polling its
  sockets. Closing the client first removed the wait.

Making the cluster's first key took another 100 to 160 ms, and now overlaps with parsing.

**Where it stands.** With all 32 cores allowed and the load near 70, the whole three-link command takes 1.2 to 1.6 s
(five runs). On 500M links with all 32 cores allowed and the load near 80, two runs spent 0.76 s and 1.58 s
before the job and 0.11 s and 0.13 s after it. Confined to 16 cores that others were also using, the sum was 2.0 to
2.4 s. Training adds about 8 s to a build.

**A trap.** We assumed that the JVM refuses a cache once a jar has changed. JDK 25.0.3 does not: with an older jar
copied in, it went on loading the cached classes. The launcher therefore ignores a cache that is older than any jar.

**Stopping** is `SIGKILL`. A node must survive that anyway, and it takes 60 ms with the main job's tables in memory.
If `run` itself is killed, its processes see their standard input close; the controller then cancels the job and
removes the directory. In 24 runs with a signal at 0.15 s to 2.2 s, none left a process or staged output. One, killed
while it was already clearing up after a finished job, left its temporary directory.

**The collector.** Two runs each on 500M links, too noisy to compare by time. The workers' pauses added up to 1.3 and
3.2 s with G1, 1.1 and 1.8 s with G1 and a 10 GB initial heap, and 4.3 and 21.6 s with the parallel collector and
that heap. Workers use G1. The larger initial heap was not kept: its gain was within the noise, and it would let
garbage raise the resident size.

## Less compiling, and fewer generated classes

Processes that run no kernels now compile later, and do not replay the training run's compilations (898b219c). A log of class loading then showed that each
of the five processes still generated 90 to 370 classes, most of them for the method handles through which `RecordSerializer` reads and builds messages.
Tessera's own messages now use plain reflection. Jobs' codecs keep method handles, since they may run for every update.

| Three links, one iteration, one worker, on 4 cores of a busy machine | Wall, s | The job itself, s |
|---|---|---|
| Method handles | 2.20, 2.16, 2.04 | 0.69, 0.72, 0.64 |
| Reflection (1cf9fca5) | 1.75, 1.82, 1.68 | 0.40, 0.47, 0.37 |

On one core, with 67M `web` edges, the time outside the job is now 2.5 to 2.8 s, against 3.1 to 4.6 for ce631d0 in turn with it. What is left in each process is
mostly setting up TLS. Hadoop's classes have a loader of their own and are not in the caches, which costs a fresh driver on a one-core VM several seconds.

## Wider training, and less for the optimising compiler

An executor's optimising compiler took 5.3 s on 125M `sites` links with Parquet output, and 0.9 s of that went to three methods of the class loaders. It now leaves those, and the stages' bookkeeping, to the quick compiler.
Training now runs a second job, from zstd rows of URLs to Parquet. Together they took that compiler's time in all processes from 6.5, 6.7 and 7.2 s to 5.9 s (one run, on four cores of a busy machine).
The whole job and a job of three links were no faster within the noise. URLs were not timed.

These options for executors were tried in single runs, and none was kept.

| Option | The optimising compiler, s | Remark |
|---|--:|---|
| None | 9.4 | An earlier build, on overloaded cores |
| `-XX:-AOTReplayTraining` | 10.7 | |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 9.9 | |
| `-XX:LoopUnrollLimit=0 -XX:-LoopUnswitching` | 8.2 | It would also apply to users' kernels |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | 6.7 | The best lead, but not tried on other jobs. The second option alone gained nothing |
| `-XX:MaxNewSize=64m` | 9.4 | Clearing fresh pages took 0.06 to 3.7 s in identical runs, which hides any gain |

## Compiling less saves no time, and compiling sooner quiets an idle cluster

Four variants ran side by side, each a whole `run` on one core of a busy machine. Identical runs differ by about 5%, and the compilers' times by 10%. None was kept.

| Seconds in all processes | 50M `crawl` links: wall | Both compilers | 25M `sites` links of URLs: wall | Both compilers |
|---|---|---|---|---|
| As it is | 21.9, 22.2, 22.7 | 5.7, 5.4, 5.5 | 21.9, 21.5 | 6.2, 6.4 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 18.6 | 4.3 | 24.9 | 6.5 |
| Thresholds 5 to 20 times as high, and no replay of the cache's profiles | | | 22.6 | **3.3** |
| No replay of the cache's profiles | 22.7 | 5.7 | | |
| `AOTCompileEagerly` | 23.3 | 5.9 | | |
| Loops are replaced while running only after 4M iterations; or never | 23.5; 31.4 | 6.2; 4.2 | | |
| `LoopUnrollLimit=0` | 24.4 | 5.5 | | |
| Less inlining in the quick compiler | | | 22.1 | 5.8 |

So the compilers' time can be halved, but the interpreter takes all that is saved. The inlining options won one run and lost the other.

A job of three links took 1.5 to 2.3 s on four busy cores, of which 0.14 s came after `_SUCCESS`. Starting each node's first child before the node loads TLS gave 1.5 to 2.1 s, and was dropped.
Native reflection in executors, which otherwise generate 276 classes, gave 1.6 to 1.9 s with that; it would slow down jobs' own reflection.

An idle cluster of three controllers, three workers and a frontier spent about two fifths of its time in the interpreter. A method that runs once a tick took 100 s to reach the raised threshold.

| From 3 to 18 s after a job, with the option in all processes | % of a core | Of that, controllers and workers |
|---|---|---|
| As it was | 54, 57 | 39, 41 |
| **The quick compiler at a fifth of the usual thresholds** | 41 | 29 |
| And no optimising compiler | 33 | 23 |

The second is kept, for controllers and workers that last. The third would slow down a controller that serves many requests. The rest is spread over ticks, heartbeats and ZooKeeper's pings.
As built, the idle cluster took 58% of a core against 71% beside it, on a busier machine. An empty round on four workers fell from 13, 13 and 12 ms to 10, 11 and 9, in builds that differ in other ways too.
