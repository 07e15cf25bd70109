# An open page went over to another cluster that took its port

Date: 2027-01-09. Status: fixed.

**Found by** CI, where `WatchingIT.aPageWarnsOfALostControllerAndLeadsToTheOthersWhenItsOwnDies` failed once: the first link led to port 7300, where 7302 was expected. An independent check also saw a page go on polling a port that another process had taken.

**Cause.** Nothing checked who answered. Every local cluster asks for port 7300 plus the controller's number, and CI runs four test classes side by side.
The test kills controllers 0 and 1, which frees 7300 and 7301. If another test's cluster of three starts just then, it gets both, and the page shows that cluster until it stops.
The page then says that it is out of date, and links to that cluster's controller 0, at 7300. This explains the port, and why the test passed 12 times by itself.
The failed run left no logs, so it is an inference that this is what happened there.

The other guess was a dead controller's heartbeat that is handled after its connection was refused. That lists it for up to 3 s more. But the page would have had to fetch one status without it and, a second later, one with it, and the test kills the leader as soon as it sees the first.

**Fix.** Every answer names its cluster in a header. The page keeps the first, and takes any other answer for the loss of its controller. `WatchingIT` is unchanged.

**Test.** `PageTest.anotherClusterAtThePagesPortIsNotShownAndDoesNotChangeTheLinks`, which fails without the fix.
On 1579612b all of `WatchingIT` then passed 30 times in a row, on four cores of a machine that ran other clusters, with a load average of over 100.
