# A store's failure at submission was reported as bad input

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `store-outage-at-submit-is-bad-input`.

**Cause.** Admission turned every `IOException` into exit status 2, and tried nothing again.

**Fix.** Status 2 is for a store that answers that a location is missing, forbidden or no directory. After any other failure admission tries three times, a second apart, and then exits with 1.

**Test.** `OutputOwnershipTest.aStoreThatIsDownAtSubmissionIsNoBadInput`.

**Cost.** A store that is down is reported after three attempts, not one.

**Affected.** No results or data. A scheduler may not have retried a job that it could have.
