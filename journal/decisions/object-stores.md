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

## What is left

- Nothing ran against AWS or MinIO. Retention rules and keys with `//` or control characters ran only against stand-ins, since SeaweedFS keeps files in directories.
- A store that checks no signatures and ignores `If-Match` cannot be fenced.
- `gs://` and `abfss://` are untested.
