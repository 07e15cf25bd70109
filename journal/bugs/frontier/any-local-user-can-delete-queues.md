# Any user of a controller's machine could read or delete a frontier

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of limits and credentials, in the manual's own words.

**Cause.** Without TLS, which is the default, the port is on loopback, and every local user was admitted.

**Fix.** At a connection's first call the gateway looks up the owner of the crawler's socket in `/proc/self/net/tcp`. It admits its own user, root, and those in the file `frontier-users`; others get `PERMISSION_DENIED`, with the line to add.
A token or a Unix socket would shut out URLFrontier's clients, which know neither. An option of the job could not be given to a frontier that is already running.

**Test.** `LocalUsersTest`, with a copy of the kernel's table in which the sockets are another user's. It uses the new class, and was seen to fail when that admits every user.

**Cost.** A crawler that runs as another user must be listed. Each connection reads the table once.

**Without `/proc`** the first fix still admitted everyone. `SocketOwners` now asks `lsof` there, and whom that does not show is refused (`SocketOwnersTest`, `LocalUsersTest.withoutProcAnUnknownUserIsNotAdmitted`). That was tried only with Linux's `lsof`, not on macOS.
