# `resume` reported success for a job whose table had gone

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. `resume` of a finished job exited with 0 though the table that it had published was dropped, or had rows with no copy. `run --attach` failed in both cases.

**Cause.** The check was made only for `--attach`.

**Fix.** The command and `POST /v1/jobs/NAME/resume` make it too.

**Test.** `HttpApiIT.resumeDoesNotReportSuccessForATableThatHasBeenDropped`.

**Cost.** Up to two more requests to the leader, and a wait of up to 8 s for workers that hold the table. **Affected:** a script that took this success to mean that the table could be read.
