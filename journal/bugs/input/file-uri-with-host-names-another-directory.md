# `file://localhost/dir` was taken for a relative path

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the clients, in `file-uri-with-host-names-another-directory`.

**Cause.** `file://` was cut off, and the host became the first part of a path.

**Fix.** `localhost` means this machine, as in RFC 8089. Any other host is refused.

**Test.** `LocationsTest`.

**Cost.** `file://relative/path` is no longer accepted.

**Affected.** With such an `--output` or `--checkpoints`, the files are below the working directory, and the named directory is unchanged.
