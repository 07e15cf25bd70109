# An edit between two loads of one file mixed its versions

Date: 2027-01-09. Status: fixed for inputs that kernels read; open for two that are parsed in the load.

**Found** as a limit of [an earlier fix](edit-that-keeps-size-and-time.md), and reproduced in the simulator. `inlinks --anchor` could join the links of one version of a local file to the anchors of another, if the edit kept size and modification time.

**Cause.** Each input watches a file only from its own first read. Their checksums cannot be compared, since they cover other splits and columns.

**Fix.** Anchors, values and uncached records take their checksums before an input that names the same local path is loaded. An edit after that fails the kernel that reads them.

**What is left.** No order helps two inputs that each read the file only once, such as a graph and cached records. Nor does it help if they name it by different paths, or if the edit and the loss of the checksums' worker both fall within the first load.
Two designs were rejected unbuilt. To fail the job when a ctime moves between the loads would fail it for a `chmod` or a backup's hard link, which the manual allows. To compare contents then needs a second run of a load that has ended, whose stages are gone.

**Test.** `SameSizeAndTimeTest.editBetweenTheLoadsOfTwoInputsOfOneFileIsNoticed`, seen to fail without the fix. `editBetweenTheLoadsOfTwoParsedInputsIsNoticed` shows the rest.

**Cost.** No further reads. With `--anchor`, an error in local input may come only after that first read, and a saved graph is refused for its columns.
