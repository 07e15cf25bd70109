# An export failed over a slow link

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients, as `slow-link-fails-export`. At 0.5 MB/s, `table export` of 28 MB exited with 1. At 2.5 MB/s it moved three times the bytes.

**Cause.** The Java client took only a whole reply for a sign of life. It asked again for replies that were still arriving, and closed the busy connection after 4 s.

**Fix.** A connection reports how many bytes are under way. While that falls, the connection is alive and repeats are put off, for up to three quarters of a request's timeout.

**Test.** `LeaderConnectionTest.answerThatIsArrivingSlowlyIsNotAskedForAgainUntilItStalls`.

**Cost.** On a link that is always busy, a request that the leader dropped is repeated later. Below about 0.3 MB/s an export needs a longer `--timeout`. **Affected:** no results.
