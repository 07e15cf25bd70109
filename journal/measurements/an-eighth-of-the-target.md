# An eighth of the target on real machines

Date: 2027-01-08. Status: standing.

**The question.** Does [the load of tasks](../decisions/load-as-tasks.md) hold when the network and the store are real? One machine cannot say. It has no room for 17.5B links, its workers pass results through memory,
and none of them has ever held 1.1B links in 16 GiB of memory and 22 GB of disk. Three runs answer it: without faults, with the target's schedule of faults, and 05501d78 without faults on the same machines.

The smallest cluster with the target's share for each worker has 16 workers of 4 cores, 24 DataNodes of one core, three controllers and a head.
