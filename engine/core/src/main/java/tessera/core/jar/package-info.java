/**
 * Jobs' jars, which are named by their SHA-256 digests and kept outside the metadata store. A jar
 * travels in parts, and whoever has received all of them checks the digest.
 *
 * <ol>
 *   <li>A client submits a job with the digest. If the leader lacks the jar, the client uploads it.
 *   <li>The leader's heartbeats list the jars in use. Each controller's {@link
 *       tessera.core.jar.JarStore} downloads those that it lacks, and reports those that it has.
 *   <li>The job is recorded only once three controllers have its jar on disk, or a majority and all
 *       others that are up.
 *   <li>A job with {@code --checkpoints} must have a copy there too before it is recorded. A leader
 *       that lacks the jar copies it back, whether the job runs or has failed. If that copy is
 *       lost, the leader writes another.
 *   <li>Drivers read the jar from their controller's disk. Each executor downloads it once, from
 *       another executor where it can ({@link tessera.core.jar.ExecutorJar}).
 *   <li>It is removed when no job that is running or may be resumed uses it.
 * </ol>
 */
package tessera.core.jar;
