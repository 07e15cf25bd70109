# `--overwrite` replaced an input that was named through another connector

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the clients, in `overwrite-replaces-input-through-viewfs-fallback`.

**Cause.** Locations with different schemes were compared by name, and a mount table's fallback is not resolved.

**Fix.** A job that has files to replace looks for its own staging directory, whose name is unique, beside and below each input. If it is there, the job is refused. That needs no knowledge of how a store names things.

**Test.** `BadInputIT.anInputThatIsTheOutputThroughAMountTableIsRefused`.

**Cost.** Admission expands the inputs again, and makes a few look-ups for each input directory, unless input and output name one HDFS or bucket alike. Not measured.

**Affected.** Input files in such an `--output` were replaced.
