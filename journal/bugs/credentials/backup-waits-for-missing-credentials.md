# A backup waited for missing credentials

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix for outages](../clients/store-outage-at-start-fails-backup.md), which caused it, as `backup-waits-for-missing-credentials`. Without S3 credentials, or with a wrong region, the command failed only after its 300 s.

**Cause.** Those errors were taken for an outage. **Fix.** They fail the command at once.

**Test.** `BackupClientTest.missingCredentialsAreNotWaitedFor`. **Cost:** none. **Affected:** no release.
