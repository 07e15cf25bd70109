# Over a slow link, a large new file was copied again and again

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for slow links](slow-link-leaves-one-copy.md).

**How it showed.** A job on one worker published 33 MB over a link of 4 Mbit/s. Each attempt to copy the table was given up after 96 s, and the job never ended (`slow-copy-is-begun-again-for-ever`).

**The cause.** A copy has 60 s, and one more for each megabyte. That limit never grew. And on a link that drops packets, two late chunks anywhere in the file ended the attempt.

**The fix.** For new files it doubles after each overrun, up to 32 times the first, and a copy that was given up stops at its next segment. A worker that has received some chunks asks for a late one twice more.

**The tests.** In `CopiesTest`, `copyThatTakesLongerThanItsLimitGetsMoreTime` and `copyOutlastsALinkThatKeepsStalling`.

**The cost.** A disk that hangs is reported less and less often. Other targets are tried as soon as before. A cut in the middle of a copy is noticed 10 s later.
