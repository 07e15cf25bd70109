# A worker that returned while a controller was down stopped all saving

Date: 2027-01-07. Status: fixed in part.

**Who found it.** A tester of the fix for [added workers](added-worker-is-not-awaited.md), as `returning-worker-stops-saving`.

**How it showed.** Three machines have a controller and a worker each, and a fourth has a worker. That worker is away for 18 s, a standby's machine dies, and the worker returns. Nothing more is acknowledged.

**The cause.** It had left the roster after 10 s, and so came back as a newcomer. That kept the workers beside the live controllers from counting, and they could not vouch for it.

**The fix.** An absent worker stays on the roster for an hour, unless it was drained, or a known worker could stand in for it: one on no controller's machine, or on the same controller's.

**The tests.** The case, and `ControllerDisksTest.workerThatReturnsWhileAControllerIsDownIsStillKnown`.

**The cost.** Within that hour, which each new leader counts afresh, a leader waits for the worker after two lost disks, and for 10 s after a restart of the controllers.

**What is left.** Saving still waits if the worker did leave the roster: it was away for longer, was drained, or had a substitute that has since failed.
`workerThatReturnsAfterAnHourWhileAControllerIsDownDoesNotStopSaving` shows the first. A worker can count only if a survivor would wait for it, so keeping it for ever would make two lost disks need an operator for every worker that is long gone.
Going on without it would acknowledge records that are on only two of three live machines.

**Affected:** no data.
