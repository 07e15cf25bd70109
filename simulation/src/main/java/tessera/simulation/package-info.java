/**
 * The real core on a seeded fake network, disk and clock. One seed decides a cluster, its jobs, its
 * faults and every race, so it replays exactly. Start at {@link tessera.simulation.Simulation}.
 */
package tessera.simulation;
