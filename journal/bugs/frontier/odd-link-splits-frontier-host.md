# One odd link gave a host a second queue

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `odd-link-splits-frontier-host`. After `http://\@möbel.example/`, finished and leased URLs were handed out again.

**Cause.** A URL in which no host was found went to a queue under its spelling. That was taken for a queue of 0.1.0, and drew all URLs of that spelling.

**Fix.** Such a URL goes to the name of its spelling, and no URL's queue depends on which queues exist. [Stored queues are converted once](../../decisions/frontier-conversion.md).

**Test.** `QueueKeysTest.linkWithoutAHostBeforeItsBackslashMakesNoSecondQueue`. It failed without the fix.

**Cost.** None.
