# A short outage of a store refused a new job

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** The job was refused after about 15 s, where the manual gives 150 s.

**Cause.** Admission made three attempts.

**Fix.** It waits for 150 s, and `status` says why. Errors that name a path of a local file system still get three attempts. The test expected a refusal within 60 s, and now expects it between 150 and 165 s.

**Test.** `OutputOwnershipTest.aStoreThatIsDownAtSubmissionIsNoBadInput`, seen to fail without the fix.

**Cost.** A store that stays unreachable is reported after 150 s.
