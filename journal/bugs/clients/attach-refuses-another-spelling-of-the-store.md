# `--attach` refused another spelling of the job's store

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of `--attach`. A retry with `--store s3a://b/store` was refused for a job with `s3://b/store`.

**Cause.** The two were compared as text, and so was `--checkpoints`.

**Fix.** S3's two schemes, and final slashes, make no difference. The job's own arguments must still be the same words.

**Test.** `AttachTest.storeIsTheSameInAnotherSpelling`, seen to fail without the fix. **Cost:** none.
