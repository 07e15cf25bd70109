# A credential helper that failed for a moment failed the job

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the stores. A `credential_process` failed for 15 s, and a batch job failed at once. In `import-of-records-never-ends-after-a-credential-helper-fails` the same error ended an import of the records for good.

**Cause.** The SDK throws `IllegalStateException`, which passed for a bug of the job. A helper that failed at a process's first request left it unsigned for a minute, so its files passed for forbidden.

**Fix.** `InterruptibleCall`, which every call to S3, HDFS and Hadoop's connectors goes through, makes an outage of any unchecked exception of a library but one about its arguments. Credentials have a limit of 60 s. An unsigned request that is refused counts as a store that this machine does not know, which a job that has used it waits for, and credentials are looked for again after 5 s.

**Test.** `S3OutagesTest.helperThatFailsIsAnOutageOfTheStore` and `InterruptibleCallTest`, which fail without the fix, and both cases.
