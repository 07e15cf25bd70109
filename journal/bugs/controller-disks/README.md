# The controllers' disks

**Root cause.** Three controllers commit on two disks, and the promise needs three. So workers stood in as a third disk, which was a second replication protocol, with changing membership and no model. Most entries are holes in it. The rest concern elections and jars.

[The index](../../INDEX.md) lists the entries of this folder.
