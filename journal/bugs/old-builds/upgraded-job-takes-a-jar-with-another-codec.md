# An upgraded job took a jar with another codec

Date: 2027-01-09. Status: fixed.

**Found by** a tester of 356f5e24, as `upgraded-job-takes-a-jar-with-another-codec`. After `restore --jar` with `Codec.DOUBLE` for `Codec.LONG`, 700 read as 0.

**Cause.** A backup without schemas was compared with its own jar only if the new jar's codecs had several named fields.

**Fix.** Its own jar is always run. If that fails, and no tables or fields could swap, the new jar is accepted as before, since nothing can tell.

**Test.** `RestoreCheckTest`. It failed without the fix.

**Cost.** None.
