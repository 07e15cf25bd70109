# Updates and fetches in batches

Date: 2027-01-08. Status: standing.

**The problem.** A prototype without the engine did plain updates in 0.35 to 0.47 of the time of 05501d78, and fetches of strings and vectors in 0.16.
The aim was to come near it with no change to jobs or to stored formats. **Every aim is missed, after two attempts.** Long keys and vectors are now about level with DuckDB, which has no network.

These are the executors' processor nanoseconds for an operation in a warm round, from `bench/tables/run`: 2 workers of 2 threads with TLS, three runs in turn, with equal answers.
The four cores were part of a VM of 32 whose load was 90 to 160.

| | 05501d78 | Now | DuckDB | Of DuckDB | Aim |
|---|---|---|---|---|--:|
| `update`, long keys | 71, 75, 70 | 51, 46, 52 | 52, 42, 56 | 0.93 to 1.10 | 0.68 |
| The same, skewed | 44, 42, 43 | 32, 38, 40 | 32, 39, 41 | 0.97 to 1.00 | 0.71 |
| `update`, strings | 310, 308, 347 | 242, 249, 237 | 139, 128, 145 | 1.63 to 1.95 | 1.25 |
| `update`, vectors of 16 | 483, 471, 565 | 336, 368, 431 | 315, 420, 353 | 0.88 to 1.22 | 0.77 |
| `fetch`, long keys | 157, 149, 137 | 113, 103, 114 | 122, 106, 135 | 0.84 to 0.97 | 0.80 |
| `fetch`, strings | 848, 873, 900 | 310, 337, 335 | 212, 199, 178 | 1.46 to 1.88 | 1.24 |
| `fetch`, vectors | 586, 618, 608 | 315, 301, 277 | 248, 257, 249 | 1.11 to 1.27 | 0.84 |

## The second attempt

On this machine a cache line from memory costs about 10 ns even when misses overlap, and over 200 when they do not. That explains most of what follows.
Each figure is from one profile or one loop, on a busy machine.

| Change | Effect by itself |
|---|---|
| `PairMap`: the owner hashes a key once, appends the update to one of 64 bins, and merges a full bin while its table is in the cache. It replaces the large `LongMap` and the commit's sort | A merge takes from as long as before to a fifth less, and 23 to 28 ns against 40 in a first round |
| The bins' next lines are loaded before they are written | Appending went from 13% of an update to 12%, which is within the noise; the whole update from 65 ns to 47, while the machine's load changed |
| `RowMap`: rows lie densely behind an index | Pending rows take their own size, where they took 1.6 to 3.2 times that. It adds a miss, and **vectors of 16 are probably a tenth slower** than after the first attempt |
| Objects with the codec `LONG` or `DOUBLE`, and single counts, merge as bytes when they meet. FNV runs on four keys at once. The index's hash takes 16 bytes a step. Bins outlive three idle rounds | Strings from 357 ns to 223: FNV 35 to 18, the other hash 24 to 12, collecting 22 to 4 |
| A lookup also loads the index's next line, and does not wait for a slab's length | Lookups from 67 ns to 50. A tenth of the probes had crossed a line, and each of those missed alone |
| A fetch writes into its result as answers come, looks for repeats only if its first 2,048 keys have some, and finds an owner's partitions by bisection | With the line above, fetches of longs from 146 ns to 105 |
| `SharedRows`: a worker asks for a row once a round, if a sample shows that keys repeat | Traffic follows workers. At first it made fetches of vectors slower, 371 ns against 335, until its own misses overlapped: 248 |
| `WorkerUpdates`: threads' maps are combined once more | `MatrixFactorisation` sends 33 MB a round against 47, with two threads a worker |

### What failed

| Tried | Result |
|---|---|
| The prototype's passes, which store to the table as they probe | 25 to 30 ns a merge, against 22 to 30 for the old map. Without reading the table first, 100 |
| Passes that only read, without loading the lines first | 42 to 70 ns. The wrong guess was that stores held up the loads. Only a loop that does nothing but load keeps many misses in flight |
| `MemorySegment.copy` for rows | It was on main for about a quarter of an hour. The JDK at times compiles it wrongly, which `ArchitectureTest` records |
| Trusting async-profiler on code of the Vector API | It put a fifth of a job in a copy that takes 10 ns. `perf` with the JVM's map did not |

## The first attempt

The figures are the executors' processor nanoseconds for an operation in a warm round, from `bench/tables/run`: 2 workers of 2 threads with TLS and no checkpoints, three runs in turn.
The machine, an AMD EPYC VM of 32 cores, had a load of 25 to 150, and one build's figure varied by 40%. DuckDB ran once. All answers were equal.

| | 05501d78 | Then | Ratio | Aim | DuckDB |
|---|---|---|---|--:|--:|
| `update`, long keys | 71, 75, 69 | 59, 58, 59 | 0.77 to 0.86 | 0.49 | 53 |
| The same, skewed | 47, 43, 43 | 37, 44, 42 | 0.79 to 1.02 | 0.50 | 40 |
| `update`, strings | 357, 253, 275 | 339, 270, 295 | 0.95 to 1.07 | 0.44 | 117 |
| The same, in the first round | 860, 757, 726 | 790, 507, 512 | 0.67 to 0.92 | | |
| The same, skewed and warm | 237, 286, 261 | 228, 232, 210 | 0.80 to 0.96 | | 95 |
| `update`, vectors of 16 | 557, 480, 551 | 311, 340, 332 | 0.56 to 0.71 | 0.46 | 400 |
| `fetch`, long keys | 144, 102, 140 | 139, 95, 139 | 0.93 to 0.99 | 0.52 | 118 |
| `fetch`, strings | 919, 828, 885 | 454, 458, 410 | 0.46 to 0.55 | 0.20 | 167 |
| `fetch`, vectors | 685, 642, 550 | 363, 366, 340 | 0.53 to 0.62 | 0.21 | 206 |

### What was kept

Each figure here is from one profile, or from a loop over one class.

| Change | Effect |
|---|---|
| A `LongMap`'s hash depends on its capacity | A kernel that visited one table and updated another sent its keys in slot order, and they piled up in the growing map. Copying a partition of 300,000 keys took 16 us a key, and takes 0.35 |
| The commit sorts the pending map by shard of the index, within the map's own array, and reads each shard into the cache first | The new hash had cost the commit its locality. For a new key: 95 ns unsorted, 55 sorted, and 31 with the reading |
| `CombiningCache` evicts in place, stands before the sender's map, and is bypassed while it misses | From 12% of random long updates to 2% |
| Rows are warmed whole before they merge, and copied in bulk when packing saves nothing | Most of the gain in updates of vectors |
| Fetched values stay in the answer until the kernel takes them. Keys of objects are encoded into one array and looked up 128 at a time | The gain in fetches of strings |
| `SharedReads` keeps few answers until one has been shared | Collecting and new pages went from 27% of fetches of vectors to 1%. A job whose kernels do share asks again for some rows in its first round |
| Writes to objects are combined in place, a bin is warmed before use, and `Codec.LONG` decodes without a stream | Not measured apart. Together they show only in the first round and with skewed keys |

### What failed

| Tried | Result |
|---|---|
| 64 bins before 64 small maps, for long keys | 19 to 22 ns a merge against 20 to 27, for half as much memory again. [As before](plain-updates.md), this time with a cache of 32 MB |
| The prototype's probing without branches, in one map | 32 ns against 27 |
| Loading a later slot inside the probing loop | 29 to 35 ns |
| Shorter loops to warm the index and the log; slabs of uneven sizes | 86 to 129 ns a lookup against 70 to 106. The wrong guesses were that too few misses overlapped, and that the arrays' headers met in one cache set |
| FNV on several keys at once, or from whole words | 22 to 37 ns for 32 bytes, against 20 |
| Senders sort writes of objects by the owner's bin | The sender lost what the owner gained |
| Senders of objects skip combining while it saves little | About 3%, and a key with 2% of the updates was no longer combined |
| A young generation of 64 MB; tenuring at the first collection | Slower; no different |

## What is left

- The path is not the prototype's. A long update is still batched, passed through a cache, buffered, packed, copied and unpacked, at 1 to 3 ns each, and hashed by sender and owner.
  Sending hashes would make every key 8 bytes, where a vertex's id takes 3 or 4. Writing straight into messages needs a buffer for each partition and thread.
- The prototype's one thread sends, receives and merges. Here batches cross three threads, and loopback with TLS costs 1.3 ns a byte: a quarter of an update of a vector.
- The compiler is still 5 to 15% of these rounds, spread over hundreds of methods.
- Half of a fetch of a long is two cache misses. A table of pairs in place of the log would save one, and take no more memory, but needs its own chain of segments and its own undo.
- An answer to a fetch is allocated three or four times on its way, which is 13% of a fetch of a vector that is not shared. Pooled payloads would end that.
- Objects are combined for each thread, and their fetches share only identical requests.
