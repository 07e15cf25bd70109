# An empty or cut answer from S3 counted as success

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. S3 sends "200 OK" before it copies an object or completes an upload. If no body followed, the
SDK reported success, so a checkpoint was called saved without its file, an output kept an old part, and a listing came back empty
(`s3-empty-answer-is-taken-for-success`). If the body broke off, an `UncheckedIOException` passed every retry (one cause of
`s3-cut-answer-in-commit-destroys-old-output`).

`CompleteAnswers` now requires each answer to hold its result, and has the SDK repeat the request otherwise. `S3Key` turns what is left into
an `IOException`. Two related mistakes went with it: a listing that is truncated but has no token fails, and a move deletes its source only
after a copy, not after any "not found" with an older target in place. `S3FilesTest` shows them. A store must now send an ETag for what it
stores, as S3 and s3proxy do.

Outputs, checkpoints and inputs on S3 may be incomplete if the store or a proxy gave such an answer.
