# A worker with a witness's old address was taken for it

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the operator's tools, as `reused-address-stands-in-for-witness`. After two controllers' disks were lost, the workers came back with new addresses, as pods do, and one got the address of the [witness](two-lost-controller-disks.md), which was late.
The leader did not wait, and an acknowledged update was lost in silence.

**Cause.** A worker with the witness's host and state path was taken to be the witness with an empty disk and a new name. But addresses are reused, and most deployments give every worker the same path.

**Fix.** Only a worker with the witness's name answers for it. [One exception](two-lost-machines-wait-for-old-names.md) was added later.

**Test.** `ControllerDisksTest.anotherWorkerAtTheWitnessesAddressDoesNotAnswerForIt`.

**Cost.** If a listed worker without `--name` loses its disk together with two controllers, the leader waits until a worker is started with the old name, which `status` gives. If the controllers have only restarted, it waits for 10 s.
**Affected:** the last records before two controllers' disks were lost, if a worker's address then went to another.
