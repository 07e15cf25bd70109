# A `file:` URI from the Java client skipped the checks for a missing mount

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the clients.

**How it showed.** A job whose `JobRequest.checkpoints` was a `file:` URI was accepted by a leader that lacked the mount. Its directory was made under the mount point, and it never saved (`java-file-uri-skips-mount-checks`).

**The cause.** The nodes check only absolute paths. The command and the HTTP API turn such a URI, or a relative path, into one, but the Java client sent the text as it was.

**The fix.** The Java client does so too, and refuses `file://HOST/`.

**The test.** `JobRequestTest`.

**The cost.** None. A job that was submitted so with an earlier build keeps its URI and stays without the checks, until it is backed up and restored.
