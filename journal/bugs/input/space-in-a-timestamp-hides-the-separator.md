# A space in a time hid the separator

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. Exports of Hive, Redshift and Sqoop were split at the space of their timestamp.

**Cause.** Any space in most lines confirmed the usual separator.

**Fix.** Spaces within times do not count, `\001` wins over spaces, and with chosen columns so does a separator that every line has equally often, from its first word on.

**Test.** `TabsTest.spaceWithinAFieldDoesNotShiftChosenColumns`, seen to fail without the fix.

**Cost.** None.
