# The controllers' disks

**Root cause.** Three controllers commit on two disks, and the promise needs three. So workers stood in as a third disk, which was a second replication protocol, with changing membership and no model. Most entries are holes in it. The rest concern elections and jars. [Five voters](../../decisions/five-voters.md) have replaced it, and the classes and tests of the witness that these entries name are gone.

[The index](../../INDEX.md) lists the entries of this folder.
