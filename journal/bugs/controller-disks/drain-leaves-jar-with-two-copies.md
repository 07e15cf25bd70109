# `drain` returned while the worker had the third copy of a jar

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. [A worker keeps large jars](large-jars-fill-metadata-while-a-controller-is-down.md) while a controller is away. If it was drained and removed at once, they had two copies until another worker had fetched them.

**Cause.** A drain waited only for jobs and saved data. A drained worker's copy also still counted when a new job was accepted.

**Fix.** It waits until another worker or the absent controller has those jars, and `status` says so. A drained worker's copy no longer counts. A worker whose disk is full or failing is not waited for, since its copy did not count before either.

**Test.** `ControllerDisksTest.drainWaitsUntilAnotherWorkerKeepsTheJars` and `drainOfTheOnlyWorkerThatCanKeepAJarWaitsForTheController`.

**Cost.** Such a drain takes as long as the copying; not measured. With no other worker it waits for the controller, or for those jobs to end. **Affected:** no results. A jar was lost only if two controllers' disks were lost as well.
