# Nobody could lead once an outside ZooKeeper's listing passed 1 MiB

Date: 2027-01-10. Status: fixed.

**Found by** a reading of the code, and confirmed against a real ZooKeeper server with 6,000 long keys.

**Cause.** A new leader lists all keys, and all chunks, in one answer each. Many tables or deltas make that longer than ZooKeeper's client accepts.

**Fix.** The limit on answers is the client's alone, and is now 256 MiB. The server needs no setting.

**Test.** `LeadershipTest.nextTermBeginsThoughAListingTakesOverAMegabyte`, which fails without the fix.
