# Too few copies

**Root cause.** The number of copies that a file needed followed the workers that the leader could reach at that instant. A worker that only seemed to be absent or cut off therefore lowered it. It now [follows recorded membership](../../decisions/copies-follow-membership.md).

[The index](../../INDEX.md) lists the entries of this folder.
