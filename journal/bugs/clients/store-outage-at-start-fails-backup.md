# A short outage of the store failed a backup or restore as it began

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the connectors, as `store-outage-at-start-fails-backup`. With S3 down for 40 s, both commands exited with 1 within 15 s, although their timeout is 300 s.

**Cause.** Only the last step of a backup was repeated. Its claim of the directory, and a restore's reading of the manifest, were not.

**Fix.** All are repeated until the timeout, which now includes the time that the failed calls take. The command says what it waits for. A location that the store refuses still fails at once.

**Test.** `BackupClientTest`. **Cost:** a misspelt endpoint is waited for, like an outage. **Affected:** no data.
