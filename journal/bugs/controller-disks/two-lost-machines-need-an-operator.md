# After two of three machines lose their disks, the cluster again waits for an operator

Date: 2027-01-09. Status: open.

**Found by** a run of all fixed cases, in which `two-lost-machines-wait-for-old-names` and `drained-full-disk-is-awaited-for-an-hour` showed again. Nothing is lost, and `status` names the workers to drain.

**Cause.** [The rule against stale answers](../../decisions/known-disks.md) waits for every known worker's disk, even if the controller that is left was up to date. It cannot tell that from one that was behind.

**Fix.** None yet. The rule stays, since a stale answer is worse than a wait.

**Test.** Both cases are expected to fail.
