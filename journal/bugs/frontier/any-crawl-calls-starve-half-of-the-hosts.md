# Calls for any crawl starved half of the hosts

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the fix for [the turns of partitions](frontier-serves-the-same-queues-again.md). No release had it. With two crawls, 16 partitions and calls for 8 queues, 60 of 128 hosts got no turn.

**Cause.** A partition passed the turn to its next crawl in every call, also in those of which it had no share. It now had a share in exactly every second.

**Fix.** Only a call of which it has a share uses a turn.

**Test.** `TurnsTest`, and the case of this name.

**Cost.** None.
