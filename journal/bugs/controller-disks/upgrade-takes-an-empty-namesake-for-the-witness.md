# The upgrade took a worker without its disk for the witness

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of durability. The workers of a 0.1.0 cluster started once without their mounts, and an update that only the witness held was lost.

**Cause.** The upgrade knew a witness by its name, and took an empty namesake for an operator's word that the disk was gone.

**Fix.** It compares the disk's id with the one that 0.1.0 listed. The operator's word is now `tessera drain NAME`.

**Test.** `WitnessUpgradeIT.workersThatStartWithoutTheirDisksAreNotTakenForTheWitnesses`. It was not run without the fix; the case of this name shows the bug there.
