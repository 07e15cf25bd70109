/**
 * What a job's author sees. Start at {@link tessera.api.Job}.
 *
 * <p>A job declares <em>tables</em> and <em>kernels</em>. Every table is cut into the same number
 * of <em>partitions</em>, each owned by one worker. The job's <em>program</em> runs in a driver
 * process beside the leading controller, and starts <em>rounds</em>, in which a kernel runs once
 * for each partition, on its owner. Kernels read any table as the previous round left it, and send
 * <em>updates</em> to any key. Owners fold updates in with the table's <em>merge</em>, each exactly
 * once, and a <em>barrier</em> ends the round.
 *
 * <p>When a machine fails, rounds since the last checkpoint run again. A job needs no code for
 * that, provided that its program is deterministic and its kernels keep their state in tables.
 */
package tessera.api;
