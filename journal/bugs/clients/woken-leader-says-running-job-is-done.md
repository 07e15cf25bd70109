# A leader that woke from a pause said that a running job was done

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the core, as `woken-leader-says-running-job-is-done`. A deposed leader answered `GET /v1/jobs/NAME` with the state of last night's job of that name, or with 404.

**Cause.** `LeadershipCheck` confirmed the leadership before refusals and final events, but not before a status, a list of jobs or a job's specification.

**Fix.** It confirms it before those too, and before the list of revoked credentials.

**Test.** `PublishedTablesTest.deposedLeaderDoesNotPassOffAnEarlierJobAsTheLatest`.

**Cost.** Each such request waits for a write to the metadata store, which concurrent ones share. **Affected:** a scheduler may have gone on with an earlier job's output.
