# The leader's seat in an outside ZooKeeper could keep the old password

Date: 2027-01-10. Status: fixed.

**Found by** `LeadershipTest.newSecretShutsOutTheOldPasswordAndControllersGoOnOnceTheyHaveIt`, once, on a busy machine. The cause is from reading the code.

**Cause.** A new password is set on the root last, so that a session which is cut short can be continued. Until then a session with the old password could make the seat below the root, after its siblings had been changed. A revoked node could then read it.

**Fix.** The root's children are changed again after the root.
