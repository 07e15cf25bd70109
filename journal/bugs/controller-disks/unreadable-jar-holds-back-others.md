# A jar that could not be read held back the others

Date: 2027-01-06. Status: fixed.

**Found by** reading the code, and confirmed in the simulator. A controller, or a worker that keeps third copies, could ask for the same unreadable jar for ever, and never fetch the others that it lacked.

**Cause.** It chose the jar by the tick's number modulo the number of missing jars. If each failure took a multiple of that many ticks, it chose the same one each time.
After a failure, a jar that [a client was waiting for](new-jar-waits-behind-old-ones.md) also lost its precedence until some download succeeded.

**Fix.** The jar that was tried longest ago goes next. Jars that a client is waiting for get at least every second attempt.

**Tests.** In `JarsTest`, `aJarThatCannotBeReadDoesNotKeepAnotherFromBeingFetched` and `anOfferedJarIsAskedForAgainAfterEachOtherThatCannotBeRead`.

**Cost:** none. **Affected:** no results. A new job could be refused, and a jar could have fewer copies for longer.
