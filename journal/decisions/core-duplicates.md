# What the core had twice

Date: 2027-01-05. Status: standing.

A review counted the same chores in several places, and the code had to shrink. After [one store](one-store.md) was built, the store, the
coordinator, the protocol, the network and the server were read again in full, in the hope of removing 1,400 lines. About 600 went.

## What was removed

| Was | Is | Lines |
|---|---|--:|
| One class that took every client request, and one for event subscribers; a node's connections apart from its peers | Each request goes to the part that owns it; `Peers` holds the connections and the open requests | 240 |
| Set-up repeated by each kind of process, and networks that only forwarded | One set-up | 156 |
| Two searches for a segment's copies and stripes, for long and short segments | `SegmentSearch` | 131 |
| Loose parameters for primitive formats and for a restored job | One value each | 80 |
| An enum for the types of ids | `Row.Type` | 5 |

`ByteSink` had a varint loop of its own, and now calls `Varints`. Writing is as fast.

One behaviour changed with the first row: when a leader's term ends, every open request is told so at once.

## What was kept, and why

The times come from a busy machine, and are rough.

- **`Column.Type` and `ValueType`, beside `Row.Type`.** `Column.Type` and `Row.Type` are both public API, and programs that name either must go on compiling. The first adds "id". `ValueType` describes input files, which have
  lists, nested values and booleans, and is stored by position. Each converts to `Row.Type` in one method.
- **The varint loops of `IdBlock`.** Reading through `Varints` took 0.4 to 3.7 ns more for each id. A build that did so also had the one
  [load that failed](../measurements/main-job-on-vms.md#a-load-that-failed) without a known cause. No connection between the two has been shown.
- **The hand-written codec of `TableRequest`.** It takes 27 ns against 141 for the record codec, which also takes 60 to 150 ms to build in each new process.
- **Method handles in the record codec.** They take 128 ns against 144 for reflection.
- **`Glob`.** The JDK's matcher follows other rules, so some patterns would select other files.
- **Two ways to make a certificate.** See [credentials](credentials.md).
- **The names `Controller` and `Shared`.** Programs use them, and must go on compiling. The process keeps its name because `tessera controller` starts it, but no other class is called `Controller`. `Fold` became `Merger`.

## The same reading of the outer modules

A second reading of the jobs, the formats, the commands, the client, the frontier and YARN hoped for 700 lines and found about 425.
The graph jobs share `VertexOutput`, records and points share `FileInputs`, YARN's options are parsed into the class that uses them, and
`ByteSource` extends the JDK's `ByteArrayInputStream`. These were kept:

- **K-means' hand-written codecs**, because of the record codec's cost in each new process.
- **Two writers of local files.** The one that bypasses the page cache holds 512 KiB of native memory for each open file.
- **`bfs` beside `paths`.** Sharing their loop would save about ten lines, and neither could then be read alone.
- **The simulator's own client.** Replacing it with `LeaderConnection` would change the run of every seed.

## A third reading

The API, the protocol, the graph library and most of the formats and the core were read once more, in the hope of removing 700 lines. About 30 went.
A backup's index and a saved graph's manifest now share `VersionedFile`, and six classes that shared a name with another have their own. One thing was kept:

- **Hedged samples of an input in HDFS** (`Sampling`). Loads no longer sample their input, so only `tessera plan` uses it. Without it, `plan` would wait for every slow DataNode.

## The wrong guess

We expected dead code, and more pairs of mechanisms. A scan of the class files for unused methods, fields and parameters found next to none. Most of what is left
is one mechanism for each feature, so a much smaller core means fewer features: the [table of standing decisions](../README.md) gives their sizes.
