/**
 * The core's ports, faked: machines, their processes, a network, disks and the metadata store, all
 * moved by one thread along one seeded {@link tessera.simulation.world.EventQueue}. Each fake does
 * the worst that its port's contract allows.
 */
package tessera.simulation.world;
