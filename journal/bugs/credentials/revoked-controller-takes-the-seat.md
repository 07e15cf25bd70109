# A revoked controller could lead on an outside ensemble

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. A controller whose credentials were revoked still took the leader's seat when that was free. It began a term and wrote to the store, and stepped down only after it had heard nobody for 5 s.

**Cause.** An outside ensemble admits controllers by a password from `secret.pem`, and knows nothing of certificates.

**Fix.** A controller that knows its credentials to be revoked takes no seat, and gives up one that it holds. Any node that it connects to tells it so.

**Test.** `LeadershipTest.revokedControllerLeavesTheSeatToAnother`.

**Cost.** None. This binds only a controller that has heard of it and runs this code: whoever holds `secret.pem` can still write to the ensemble, as [the docs](../../../docs/security.md#your-own-zookeeper) now say.

**Affected.** No results or stored data, since its term was fenced like any other.
