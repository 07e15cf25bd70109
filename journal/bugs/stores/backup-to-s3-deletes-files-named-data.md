# A backup to S3 deleted objects named like its data

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the operator's tools, on 0.4.0. A prefix held the user's `data-00000` and `data-20270110`. `backup --to` that prefix succeeded, and deleted them.

**Cause.** An entry named `data-` and hexadecimal digits passed for what a killed backup had left if it listed only checkpoint files. An object lists nothing.

**Fix.** Only a directory can be such a leftover. Any file makes the place occupied.

**Test.** The case of this name.

**Cost.** None. **Affected:** objects with such names directly under the prefix of a backup.
