# Object stores as teams run them

Date: 2027-01-08. Status: standing.

## The problem

S3 was tested only with full rights, plain keys and a server that does what AWS does. Small stand-ins showed four ordinary set-ups that failed: a policy for one prefix, a bucket
with a retention rule, a key with two slashes in a row, and a store that ignores `If-Match` on a delete. The last could lose a part of a later job's output, without an error.

## Safety

| Question | Chosen | Not chosen |
|---|---|---|
| Checksums | `Content-MD5` on every upload. All stores check it, and a retention rule accepts it | The SDK's CRC32, which many other stores refuse or ignore. Using it for AWS alone would have been a second path that no test here can run |
| A policy for `team/*` | If the key `team` is denied, the prefix is listed. An empty prefix is a directory if the same without its slash may not be listed | Taking a denied `HEAD` for an absent key, which once left old parts in an output |
| Keys with `//` | The empty name is half a surrogate pair in a location, since no key can hold one. What a user types is tried with single slashes first | Taking slashes as written, which breaks scripts that join `$dir/` and `/out` |
| Public buckets | Requests go unsigned while no credentials have ever been found | A chain that ends in the anonymous provider. It would turn a hiccup of the credentials' source into "forbidden", and stay so |
| A site's `fs.s3a.*` | Used if it names an endpoint and the AWS tools' settings name none | Only for `s3a://`. Both schemes are one place everywhere else |

**A store that ignores `If-Match`.** A deposed leader may send a delete at any later time, so the store must refuse it. The first commit that removes anything in a bucket tries a conditional delete with a wrong tag, on a copy inside its bin.

- Refusing `--overwrite` on such a store is safe, but stops nightly jobs that work today.
- Emptying surplus parts in place of deleting them leaves files that Parquet readers refuse.
- **Deletes that expire** were chosen. Each is signed as a presigned URL is, for five seconds from the `Date` of a `HEAD` that saw the bin's tombstone, so no clock but the store's counts. Whoever removes a bin
  that was used so waits six seconds before any new file comes. An object in the bin says that it was, and goes last, so a leader that dies while it waits leaves the wait to the next.
  Waiting in every commit would have been simpler, but costs the six seconds also where nothing is replaced.

SeaweedFS 4.18 confirmed a prefix policy, a public bucket, odd keys, a site's endpoint, that it honours `If-Match`, and that it refuses an expired delete and carries out a prompt one.

## Speed

A thread had one request in flight and none while it parsed, and seven requests in turn for each split: two `HEAD`s, the file's first bytes, its header, the growing reads, the last line, and a `HEAD` again.

| Change | Why in this form |
|---|---|
| A split is opened at its listed version, with no `HEAD` (`FileStore.openVersion`) | Every `GET` carries `If-Match`, so the checks before and after proved nothing more |
| Its ranges, and the file's first bytes, are requested together (`ParallelRanges`) | Requests grow from 512 KiB to 4 MiB, and a file holds 8 to 32 MiB, by the heap. Growing to 4 MiB in every split made a 15 MB file wait for its longest request: 3.0 s against 2.5 s below. Requests of 1 MiB throughout would pass S3's limit for a prefix on a large cluster |
| Up to three parts of an upload are on their way | The same budget |
| Directories, and the markers of table formats, are asked for 32 at a time (`FileStore.askEach`) | It serves HDFS and mounted file systems too. A flat listing would also fetch all that lies under hidden names and outside a glob |

The SDK's own parallel transfers need its asynchronous client, and so a second Netty or the native CRT, and they deliver whole objects in order, not splits.

Measured against a stand-in with 30 ms a request and 90 MB/s a connection, on one worker with two threads that shared four cores with it. Each figure is the range of three or four warm runs, taking turns with local files; the ranks were identical.

| Work | Local files | Before | After |
|---|--:|--:|--:|
| Load 120M links from 4 gzip files | 6.0 to 6.5 s | 11.8 to 12.8 s | 6.6 to 7.1 s |
| Load 30M links from 30 plain files of 15 MB | 1.1 to 1.6 s | 9.6 to 10.5 s | 2.4 to 2.8 s |
| Read 256 MiB in order, unannounced | | 4.4 s | 1.3 s |
| Write 256 MiB (the stand-in does not limit uploads' rate) | | 2.8 to 3.0 s | 1.5 to 1.6 s |

A thread still waited 40 ms for the first bytes of each split, and parsed 15 MB in 60. So a task now names the split that should follow, without claiming it, and the store begins to fetch that (`ExpectedReads`).
On a later build and a busy machine, that took the 30 small files from 2.2 to 2.7 s to 1.8 to 2.2, against 0.9 to 1.5 from local files. The requests' log shows the scan itself at about the local time.

On SeaweedFS, PageRank with input, checkpoints and output there lost a worker, and gave the ranks of a run on local files.

## What is left

- **A small load misses the aim of 1.3 times a local one, by about 0.9 s that do not grow with it.** Some thirty requests go in turn before the first split, since an absent key costs a `HEAD`, a `GET` and a listing.
- Only the scans of graphs announce their next split.
- Parquet gets parallel requests only within one large read. Its footer and its row groups come in turn, and it was not timed. Nor was listing on HDFS, whose block locations are still fetched one directory at a time.
- Nothing ran against AWS or MinIO. Retention rules and keys with `//` or control characters ran only against stand-ins, since SeaweedFS keeps files in directories.
- A store that checks no signatures and ignores `If-Match` cannot be fenced.
- `gs://` and `abfss://` are untested. [`abfs://` ran against Azurite](link-rules-and-lake-tables.md).
