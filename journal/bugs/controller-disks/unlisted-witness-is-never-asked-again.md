# After two lost disks, a witness that the surviving controller never knew was passed over

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the [fix for two lost disks](two-lost-controller-disks.md), as `unlisted-witness-is-never-asked-again`. One controller died before any worker had joined, and the other two later lost their disks.
With the controllers started first, the cluster said that the job did not exist, and then stopped for good, although a worker had every record.

**Cause.** The survivor's roster named nobody, so the leader waited only 5 s, and recorded a new term on the old store. That term then outranked the witness's copy.

**Fix.** After two new disks a leader waits until some worker has answered, and for 5 s after each further one. If any has seen more than the store and the copies hold, it writes nothing and says so, but goes on asking each worker that arrives.

**Test.** `ControllerDisksTest.aWitnessThatTheSurvivorNeverKnewIsFoundHoweverLateItReturns`.

**Cost.** A cluster without workers does not recover from two lost controllers' disks until one is started. No release had this search, so earlier results are as that fix describes.
