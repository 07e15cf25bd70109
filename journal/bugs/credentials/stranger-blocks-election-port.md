# One slow connection without credentials kept a controller out of the ensemble

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `stranger-blocks-election-port`. A byte a second to each election port kept a restarted controller from rejoining, so the next loss stopped the cluster.

**Cause.** ZooKeeper takes each handshake on the one thread that accepts connections, and limits only each read. The replication port gave each connection a thread, with no limit on their number or their time.

**Fix.** Each election handshake has a thread of its own. On both ports `Handshakes` ends one after 10 s, and keeps at most 512; the address with most loses its oldest.
The JDK refuses a handshake message of more than 32 KiB. The fourth port, of the vote guard, has the limits of every node's port.

**Tests.** `EmbeddedEnsembleIT.strangersHoldUpNoPortAndAreDroppedInTime`, for all three ports, and `HandshakesTest`.

**Cost.** None known. No data or result was affected.
