# Without a locale, the Java client garbles the directory of a relative path

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for paths beyond ASCII](java-checkpoints-beyond-ascii-need-a-locale.md).

**How it shows.** An application runs under `LC_ALL=C` in `shared/prüfung`, and calls `checkpoints("saved")`. The job saves in a new directory beside that one, whose name is garbled. Nothing is lost.

**The cause.** Java has already garbled `user.dir`, from which a relative path starts.

**The fix.** If `user.dir` has a character that could not be decoded, the client asks the system for the directory's bytes. The case `java-relative-checkpoints-go-astray-without-locale` shows it.
