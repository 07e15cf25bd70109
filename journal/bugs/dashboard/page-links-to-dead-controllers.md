# A standby without a leader sent its reader to the dead leader

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the dashboard, in a browser. With the other standby and then the leader killed, the only link led to the dead leader.

**Cause.** Any error showed the controllers of the last good answer, even one from the page's own controller, which had just failed to reach them.

**Fix.** Links are offered only if the page's own controller is gone, and the page says that they were answering until then.

**Test.** `PageTest.controllerThatFindsNoLeaderDoesNotSendTheReaderToTheOthers`, which fails without the fix.
