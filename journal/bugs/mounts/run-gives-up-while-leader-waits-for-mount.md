# `run` gave up while the leader waited for a mount, and the job ran all the same

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of [the fix that caused it](leader-without-mount-refuses-new-job.md), before it was released.

**How it showed.** `run --cluster` exited with 1 after 60 s, saying only that the cluster did not answer. If the mount came in the next 90 s, the job ran unwatched (`run-gives-up-while-leader-waits-for-mount`).

**The cause.** The leader waits for 150 s before it answers, and a request for 60 s.

**The fix.** `run` and `resume` repeat the request while `status` says that the job waits for storage, and print that. The client libraries keep to the time limit that they are given.
At first the repeats had no limit, and a tester showed that `resume` then never ended, since each began another wait (`resume-waits-for-ever-for-mount`). There are now three attempts.

**The tests.** `AdmittingTest` covers the repeats. The case, which CI runs, shows that the commands use them, since that takes a mount.

**Elsewhere.** `restore` polls, and [leaves it to the leader to give up](restore-outlasts-its-timeout-without-a-mount.md). By its code, the HTTP API answers 504 after 10 s, which [tells its client to retry](../../../docs/http-api.md) with the same `submission`.

**The cost.** If the cluster is down, these commands fail 3 s later.
