# A leader that had resigned for its hung disk kept the others from electing one

Date: 2027-01-10. Status: fixed.

**Found by** a review of 0.3.0, as `hung-disk-of-resigned-leader-blocks-the-election`, with three controllers and with five. Nobody led for as long as the disk hung.

**Cause.** ZooKeeper's leader closes its port and then waits for its log, and changes its state only after that. Another thread went on answering votes as "leading". A standby that heard this, and heard another that was still dialling, followed the old leader again, and so misled the other in turn.

**Fix.** A member whose disk hangs, and which is in no quorum, closes and refuses the connections of elections, as if it were cut off. That also covers a leader that loses its quorum without resigning, and a winner that hangs while it writes its epoch, neither of which a change of state at the resignation would.
A member that still serves must go on answering, or no standby could join it and make it replaceable. Dropping only its outgoing votes would not do, since ZooKeeper repeats its last vote on each new connection.

**Tests.** `EmbeddedEnsembleIT.leaderWhoseDiskHangsAnswersNoVoteOnceItHasStopped` blocks the log and asks for a vote itself, so it is no race. The case is in `verification/cases/fixed`.

**Cost.** None known. No data or result was affected.
