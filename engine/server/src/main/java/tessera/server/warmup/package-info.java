/**
 * Has an idle executor compile the engine's code before a job needs it. {@link
 * tessera.server.warmup.IdleWarmup} decides when. A {@code SampleJob} then runs on a cluster that
 * exists only in the executor's heap, with a {@code MemoryNetwork}, {@code MemoryFiles} and an
 * {@code InProcessLauncher}. See journal/decisions/warm-executors.md.
 */
package tessera.server.warmup;
