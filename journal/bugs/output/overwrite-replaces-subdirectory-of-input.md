# `--overwrite` replaced files that the job had read

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `overwrite-replaces-subdirectory-of-input` and `overwrite-replaces-input-through-bind-mount`. Both jobs exited with 0.

**Cause.** Admission asked only whether the input lay in the output, and compared real paths, which differ between two mounts of one directory.

**Fix.** On every store, an output below an input is refused too, unless readers skip its name. Local files and directories are compared by device and inode.

**Test.** `InputInOutputTest`, and `BadInputIT.anInputThatIsTheOutputUnderAnotherMountIsRefused`.

**Cost.** Admission reads the attributes of each local input file once more; not measured.

**Affected.** Input files that were named like parts, and lay in the `--output` of a job with `--overwrite`, were replaced.

**Mended after testing.** A tester found two faults in the first fix. It refused an output below a saved graph, whose subdirectories are never read (`output-below-saved-graph-is-refused`); `Input.manifestName` now says so (`BadInputIT.anOutputBelowASavedGraphIsNoMistake`).
And it listed the old output once for each match of a glob, so that 20,000 matches timed out (`glob-and-old-output-time-out-submission`); it now does so once for each input.
