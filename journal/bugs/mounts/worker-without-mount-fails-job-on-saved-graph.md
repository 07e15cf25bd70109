# One worker without the mount of a saved graph, or of vectors, failed the job

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the fixes, as `worker-without-mount-fails-job-on-saved-graph`. A worker came back before its mount. The running job failed with exit 2, and said that its input was damaged or had changed.

**Cause.** The leader knew a missing input only by the words that text and Parquet records use. The readers of saved graphs and of vectors used others.

**Fix.** All three now throw `Scan.missing`. A saved graph does so only if its manifest is missing too, so the loss of one of its files is still reported as damage at once.

**Test.** `JobFateTest`: `workersThatLackTheMountOfABinaryInputFailNoJob`, and `binaryInputThatHasGoneIsNoMissingMount` for an input that has really gone.

**Cost.** An input that is deleted while workers read it fails the job one attempt later. **Affected:** no results or stored data.
