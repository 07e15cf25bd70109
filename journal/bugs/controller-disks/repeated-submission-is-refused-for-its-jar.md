# The repeat of an accepted submission was refused for its jar

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the fixes, as `repeated-submission-is-refused-for-its-jar`. With a controller down and no room for a third copy of the jar, a repeated submission got an error, though its job was listed.

**Cause.** The leader counted the jar's copies before it looked whether the job was recorded already. A repeated restore had the same flaw.

**Fix.** For a job that is recorded, it only asks for a jar that it lacks.

**Test.** `ControllerDisksTest.repeatOfAnAcceptedSubmissionIsNotRefusedForItsJar`.

**Cost.** None. **Affected:** a client that believed the refusal may have submitted its job twice.
