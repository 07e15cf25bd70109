# Without a locale, the Java client refused a path beyond ASCII for checkpoints

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for `file:` URIs](../mounts/java-file-uri-skips-mount-checks.md), which caused it.

**How it showed.** Under `LC_ALL=C`, `checkpoints("/shared/prüfung")` threw `InvalidPathException` (`java-checkpoints-beyond-ascii-need-a-locale`).

**The cause.** The client passed the nodes' path through its own file system.

**The fix.** It works on the text alone.

**The test.** `JobRequestTest.pathThatThisProcessCannotEncodeIsSentAsItIs`.

**The cost.** None.
