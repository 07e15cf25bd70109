# A frontier setting that was given up could displace a later one

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients, by reading the code. A `SetActive(true)` fails or is cancelled while its command is on its way, and the crawler then calls `SetActive(false)`.
If the old command arrived between the two steps of the new call, that call was acknowledged and the frontier stayed active. Delays, blocks and limits were alike.

**Cause.** [A change that another has overtaken](cut-off-gateway-deletes-later-urls.md) counted as made just before it. That is right only if the two calls overlapped.

**Fix.** The partition says that the change was overtaken. The gateway checks again that its crawler waits, and sends it once more. No call that was given up earlier can overtake that second attempt.

**Test.** `SlowClusterTest.settingThatWasGivenUpDoesNotDisplaceALaterOne`.

**Cost.** An overtaken change takes another ping and round, which was not measured. There is a new answer, `Overtaken`. Stored data is unchanged.

**Affected.** A setting made in a984cfef within a minute of a failed call that set the same thing to another value. Set it again.
