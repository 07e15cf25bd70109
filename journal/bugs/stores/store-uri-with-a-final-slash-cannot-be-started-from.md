# A store whose URI ended in a slash could not be started from

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the operator's tools. With `store=s3://bucket/store/` in `cluster.properties`, `--from-store` refused every spelling.

**Cause.** The option lost its final slash, the setting kept it, and the two were compared as they were.

**Fix.** Both are compared without it, so records that are already stored open too.

**Cost.** None.

**Tests.** The case `store-uri-with-a-final-slash-cannot-be-started-from`.
