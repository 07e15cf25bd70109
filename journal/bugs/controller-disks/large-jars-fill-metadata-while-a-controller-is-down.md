# Jobs with large jars were refused while a controller was down

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the fixes, as `large-jars-fill-metadata-while-a-controller-is-down`. With one of three controllers down, the third job with a jar of 45 MiB was refused. 13fc7636 accepted it.

**Cause.** Since [the fix for two lost disks](two-lost-controller-disks.md), a jar needs a third copy. The only place for it was the metadata store, which holds 128 MiB.

**Fix.** A jar that would take the metadata beyond 64 MiB goes to a worker's disk instead (`JarKeepers`), the witness's if there is one. That worker's name is recorded first, so that a leader which has lost the jar fetches it from there.
One that dies, is drained or makes no progress for 15 s is joined by another. It deletes a jar once three controllers have it.

**Tests.** `ControllerDisksTest.jarsThatTheMetadataHasNoRoomForSurviveTwoControllersDisks`.

**Cost.** Up to 2 GiB on a worker's disk while a controller is away. With no worker at all, such a job is still refused, now from 64 MiB. The store gains entries `keeper-N`, which earlier builds ignore, and the protocol a request.

**Affected.** No data or result.
