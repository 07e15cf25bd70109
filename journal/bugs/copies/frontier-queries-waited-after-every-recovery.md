# After any recovery, a frontier's queries waited for disks

Date: 2027-01-10. Status: fixed, and never released.

**How it showed.** Three machines each ran a controller and a worker, and one was killed under load. The counters answered reads, but the frontier answered no `CountURLs` until the machine was back, 84 s later.

**The cause.** The frontier's program ran a pass of [its conversion](../../decisions/frontier-conversion.md) after every recovery. It found nothing to do, but a program's own kernel counts as a change, which must be saved before a query is answered.
The tests of reads that go on used only the counters.

**The fix.** The program stays in the step that ran the passes, so a recovery replays them.

**The test.** `FrontierQueriesTest`, and the scenario `three_shared_machines`.
