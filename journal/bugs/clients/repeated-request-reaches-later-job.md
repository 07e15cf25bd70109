# A repeated request could reach a later job of the same name

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. `resume`, a `cancel` by name and the calls of Java's `client.table` and `client.service` named their job only by its name.
A client that paused between two copies of a request could resume, cancel or update a job that had taken the name meanwhile.

**Fix.** A client first asks which submission has the name, even during its admission (`Request.Identify`, `GET /v1/jobs/NAME/submissions`), and names that in every copy. Python's `cancel` and `resume` do the same.
A Java call that may have counted fails as "outcome unknown" once its job is gone. One that was refused outright goes on to the new job, so a client still outlives a restore (`CallsByName`).

**Tests.** `CallsByNameTest` and `SubmissionsTest.resumeOfAnEarlierJobLeavesItsSuccessorFailed`.

**Cost.** One more round trip for these commands, and for a client's first call and its first after a failure; not measured. The protocol has a new request.

**Affected.** Only a client that was paused or cut off while its job was replaced.
