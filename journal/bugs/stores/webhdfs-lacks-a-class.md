# `webhdfs://` failed for want of a class

Date: 2027-01-06. Status: fixed.

**Found** by a developer, by reading the code. A job exited with 1 and "Response decoding failure", as if the store were down.

**Cause.** Hadoop's client jars lack a class that WebHDFS needs to read an answer. Only `hadoop-client-minicluster` has it, and that is too large to ship.

**Fix.** It is reported as any missing connector is, with exit 2 and the jar to name in `TESSERA_HADOOP_CLASSPATH`. With that jar, a job read and wrote through WebHDFS in a trial by hand.
`--overwrite` also refused an output that was its input under the other scheme, both ways round, through [the check for other names](../output/overwrite-replaces-input-through-viewfs-fallback.md).

**Test.** `HadoopFileSystemsIT.webHdfsIsRefusedWithTheJarThatItLacks`. **Cost:** none. **Affected:** nothing.
