# An outage of 20 s failed a commit

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent reading of the manual's caveats.

**How it showed.** The job failed with its output half replaced, though a round would have waited 30 minutes.

**The cause.** A commit had its own limit of ten attempts, and waited longer only for a missing mount.

**The fix.** A store that cannot even be read is waited for as in a round. One that answers reads and refuses the commit still fails the job after 20 s. One last attempt follows the check, so a store or mount that returns just before it no longer fails the job. `table export` still gives up after 20 s.

**The test.** `CommitOutageTest`, seen to fail without the fix. Tests that set up a failed commit now need another fault: `OutputOwnershipTest` has a longer outage, and in the case `failed-commit-on-s3-refuses-the-repeated-command` the store refuses only writes.

**The cost.** A job cannot be cancelled during that wait, since its commit has begun.
