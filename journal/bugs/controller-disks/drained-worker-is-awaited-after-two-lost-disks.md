# A worker that has just been drained is awaited after two lost disks

Date: 2027-01-07. Status: fixed, by [five voters](../../decisions/five-voters.md).

**Who found it.** The independent check of 39fadd69.

**How it shows.** While a controller is down, a worker is drained and stopped. Within 10 s the other two controllers lose their disks. The leader then waits for that worker, until it or an empty one of its name is started. No read is wrong.

**The cause.** A drained worker stays on the roster for 10 s, and `drain` does not wait for that.

**Why it is open.** No fix was tried. `drain` could wait until the roster without the worker is saved, but some workers are kept on it on purpose, and their drains must still end.

**The test.** The case `drained-worker-is-awaited-after-two-lost-disks` is expected to fail.
