# Updates and fetches in batches

Date: 2027-01-08. Status: standing.

**The problem.** A prototype without the engine did plain updates in 0.35 to 0.47 of the time of 05501d78, and fetches of strings and vectors in 0.16.
The aim was to come near it with no change to jobs or to stored formats. **Every aim is missed.** Vectors and fetches of objects gain 1.4 to 2.2 times, long keys a fifth, and the rest little or nothing.

The figures are the executors' processor nanoseconds for an operation in a warm round, from `bench/tables/run`: 2 workers of 2 threads with TLS and no checkpoints, three runs in turn.
The machine, an AMD EPYC VM of 32 cores, had a load of 25 to 150, and one build's figure varied by 40%. DuckDB ran once. All answers were equal.

| | 05501d78 | Now | Ratio | Aim | DuckDB |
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

## What was kept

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

## What failed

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

- Measure on a quiet machine, and with checkpoints. Light rounds were not timed.
- Half of a fetch of a long is two cache misses, in the index and then in the log. Only values in the index would save one, and that doubles a table's memory.
- An update of a string has no one large cost. It is hashed twice, since saved tables fix the placement's FNV, and it is copied three times and grouped two or three times.
  The prototype took 115 ns here. Coming near it needs a merge that the engine knows, so that values merge as bytes in the frozen log.
- The owner's map is still 23 of the 59 ns of a long update. With skewed keys the sender's map grows past the cache, and costs as much as sending over loopback. It stays because it saves bytes on a real network.
- Updates combine for each thread, and fetches share only identical requests. Neither combines by key for a whole worker.
- A first round costs two or three times a warm one, largely in touching new pages.
