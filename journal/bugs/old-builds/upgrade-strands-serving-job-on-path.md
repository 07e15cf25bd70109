# New rules for paths stranded the serving jobs of an earlier release

Date: 2027-01-06. Status: fixed.

**Found** by a developer, by reading the code.

**Cause.** A job's paths are resolved whenever it is declared. After the fixes for [`link/../x`](../input/dot-dot-after-symlink-names-another-directory.md) and [`file://host`](../input/file-uri-with-host-names-another-directory.md),
a serving job of release 0.1.0 with such a path looked for its input in another place, or was refused. So was every restore of its backups.

**Fix.** A job that [keeps that release's rules](upgrade-strands-serving-job-on-stricter-input.md) keeps those for paths too. The leader says so in each epoch's plan, and when it has the job checked for a resume or a restore.

**Test.** `ServingStateTest.jobOfTheFirstReleaseFindsItsInputAsItDidThen`.

**Cost.** One more field in two messages. Nothing stored changes.

**Affected.** The data of stranded jobs was kept, and they can now be resumed or restored.

Release 0.1.0 recorded no digests, so its backups also needed their input files' old times. That took [another fix](new-times-strand-serving-job-without-digests.md).
