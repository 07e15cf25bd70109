# With a controller down, a jar that did not fit in the metadata had other jobs refused too

Date: 2027-01-06. Status: fixed in part.

**Found by** a tester of the [fix for two lost disks](two-lost-controller-disks.md), which caused it, as `large-jars-fill-metadata-while-a-controller-is-down`. The third job with a jar of 45 MiB was refused as bad input, and so was every job for the next 10 s.

**Cause.** A jar that only two controllers have goes into the metadata, and did so before the room there was checked.

**Fix.** Such a jar is stored only if it fits. Otherwise its job alone is refused, with exit 1 and a message that names the missing controller as the cause.

**Test.** `ControllerDisksTest.aJarThatTheMetadataHasNoRoomForIsRefusedAloneUntilTheThirdControllerIsBack`.

**Cost.** The third job is still refused until the controller is back, which 13fc7636 did not do: it accepted the jar with two copies. Sending jars straight to the witness's disk would lift the limit. No data is affected.
