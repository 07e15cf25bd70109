# One disk that was short of room made every worker drop its parsed input

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 listed it from [a run](../../measurements/an-eighth-of-the-target.md) that never ended under faults: each death had all input read again.

**Cause.** Workers reported only whether any of them was short of disk, and the driver then had all of them delete their rows, names and spare partitions.

**Fix.** They report who is short, and only those delete. If every disk is short, a death still has all input read again; `--store` spares that.

**A second bug,** found by reading the same code. `import` saves a graph from its partitions' rows, which were deleted as if they were spares. Reading them then failed with "the local file has been deleted". Those now stay.

**Tests.** `GraphTableTest.workersWithRoomKeepTheirRowsThoughAnotherIsShort` (a quarter of the links is read again, where all were) and `rowsThatAreToBeSavedStayOnADiskThatIsShort`. Both were seen to fail without the fix.
