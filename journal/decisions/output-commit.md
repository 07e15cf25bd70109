# Publishing that a deposed leader cannot disturb

Date: 2027-01-04. Status: standing.

**The problem.** Epochs fence messages and the metadata store, but a file store takes any request that reaches it. Two
exceptions were known: a paused leader could remove `_SUCCESS` on S3, or write it early during a later job's
overwrite. Reading every step for a pause just before it showed three more, all of which put an earlier job's part
into a later job's output:

- A job that failed while publishing kept its staged files until the later job had *finished* publishing.
- On S3, a copy of over 1 GiB is several requests, and the last one needs no source.
- Such a failed job could be resumed while the later one was writing. Resumed afterwards, it said "done".

**The rule.** A check before a step is worthless, since the pause can come between them. Each step must itself name
something that is gone by the time the step would do harm, and that is never made again.

| Step | Names | Which goes |
|---|---|---|
| Removing an old file | The job's bin | Before the first new file comes |
| Bringing in a new file | The staged file | With that move, or before a later job touches anything |

Before, old files went to the staging directory, which outlived the new mark. So a sleeper could take the new mark for
the old one, and the cure for that was a plain write of `_SUCCESS`: the one step that named nothing.

**On S3** a delete names only its target. `If-Match` with the old file's tag was rejected on paper: every `_SUCCESS`
has the same tag, and so has a part that a later job computes again. Instead the bin holds a tombstone with a content
of its own, which is copied over the old file; the delete matches that. Unfinished uploads are aborted.
[What is left](../../docs/storage.md#s3) is the store's to keep.

**Evidence.** `DeposedLeaderIT` pauses a leader before each step (on S3, each request), and wakes it before later steps
of its successor and of a later job. The code before this change fails every such sweep, on a disk and on S3.
