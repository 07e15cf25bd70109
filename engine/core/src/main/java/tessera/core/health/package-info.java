/**
 * Decides whether a job would be done sooner without a machine.
 *
 * <ul>
 *   <li><b>Sensors</b> report evidence: {@link tessera.core.health.FailureDetector} who is silent,
 *       {@link tessera.core.health.BrokenPaths} who cannot be reached, and each executor a {@code
 *       Sample} of its machine's processor, disk and link.
 *   <li>{@link tessera.core.health.HealthLedger} keeps the evidence on each machine. {@link
 *       tessera.core.health.JobHealth} is one job's part of it: how long the job has waited for
 *       each machine, and where it has failed.
 *   <li>{@link tessera.core.health.Judge} turns that and the job's costs into stay, move or roll
 *       back. It has no state.
 *   <li>{@link tessera.core.health.Fate} decides whether a failure ends a job, and whom it counts
 *       against. It has no state either.
 * </ul>
 *
 * <p>As in Lifeguard (Dadgar et al., 2018), time in which the observer was paused or starved is no
 * evidence, and neither is a fault that many machines show at once.
 */
package tessera.core.health;
