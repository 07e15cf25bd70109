/**
 * Randomized fault tests of the real core, on the simulator in {@code tessera.testkit.world}. One
 * seed decides a cluster, its jobs, its faults and every race, so it replays exactly. Start at
 * {@link tessera.simulation.Simulation}.
 */
package tessera.simulation;
