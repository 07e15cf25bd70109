# Two `yarn up` commands in one directory could delete each other's keys

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. Both could find the directory empty. The one that then failed cleared it, keys and all, while the other's cluster ran. A command that was still waiting for its nodes could do the same to a cluster that was started after a `yarn down`.

**Fix.** Only one command can make `yarn.properties`, and the other exits with 2 before it has made anything. A directory is cleared only for the application that the file names (`ApplicationFile`).

On a file system without hard links, a move first stood in for the link, and both commands could pass it. The name is now claimed by creating an empty file.

**Test.** `ApplicationFileTest`. Its race without links was seen to fail before that.

**Cost.** Without hard links, a command that is killed between the two steps leaves an empty `yarn.properties`, which must be deleted by hand.

**Affected.** Such a cluster could no longer be reached.
