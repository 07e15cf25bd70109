/**
 * Files on HDFS. Loaded with the optional libraries.
 *
 * <p>Hadoop's client waits a minute or more for a silent DataNode, and shorter timeouts would fail
 * a busy one. So they stay as they are, and a transfer that stalls asks its DataNodes whether they
 * are there. If one does not answer, or a pipeline carries nothing though all do, the transfer
 * starts again with others. Blocks are placed and read along paths that the job uses anyway.
 */
package tessera.formats.hdfs;
