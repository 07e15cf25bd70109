# Missing mounts

**Root cause.** A plain path had no identity, so a file system that was not mounted looked like a directory that was empty or deleted. The leader polled workers to guess which it was.

[The index](../../INDEX.md) lists the entries of this folder.
