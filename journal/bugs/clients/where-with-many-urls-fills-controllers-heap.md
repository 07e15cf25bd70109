# A condition with many URLs filled a controller's heap

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of limits and credentials, as `where-with-many-urls-fills-controllers-heap`. From Python, a legal condition of 207 kB never ran, and the controller ran out of memory several times.

**Cause.** A client takes every argument for a path, and looks at each directory above it. With 24,000 slashes, those prefixes take gigabytes. Over HTTP the controller is that client. It also sent no answer after an `Error`.

**Fix.** A word that is longer than any path can be counts only up to its first glob, if that is short enough. A request that fails for memory or stack gets the status 500.

**Test.** `ClientVolumesTest.wordLongerThanAnyPathCountsOnlyUpToItsGlob`, which fails without the fix. The case holds.
