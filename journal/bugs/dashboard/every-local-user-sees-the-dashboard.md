# Every user of a controller's machine could see its dashboard

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of limits and credentials. By default the dashboard showed job names, aggregates and hot keys to anyone who could reach loopback.

**Cause.** On loopback it asked for no token.

**Fix.** It looks up the owner of each connection, [as a frontier does](../frontier/any-local-user-can-delete-queues.md). The controller's own user and root need no token. Everyone else does, except for `/health`.

**Test.** `DashboardTest.onLoopbackAnotherUserNeedsTheToken`, with a made-up table of sockets. It uses the new class, so it was not run without the fix.

**Cost.** A local scraper, or an SSH tunnel, of another user needs the token. Each connection reads the kernel's table once.
