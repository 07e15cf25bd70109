# A standby that woke repeated an update or a cancel in a later job

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the earlier fix](delayed-update-counts-in-later-job.md), as `woken-standby-repeats-update-in-later-job` and `woken-standby-cancels-later-job`; 13fc7636 has both.
A standby was paused for under 10 s after it had read an HTTP request. When it woke it sent the request again, and so updated or cancelled the next job of that name.

**Cause.** A forwarded request was repeated until it was answered, even if its client had hung up.

**Fix.** No copy is sent once the client's connection is closed. After a pause the standby first waits a quarter of a second, in which it notices that.

**Test.** `LeaderConnectionTest.forwardedRequestIsNotRepeatedAfterAPauseInWhichItsClientHungUp`.

**Cost.** A controller whose loop stalls for 250 ms delays its repeats by as much. **Affected:** a job that reused a name within seconds.
