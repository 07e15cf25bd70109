/**
 * The engine's ports, faked: machines, their processes, a network, disks and the record, all moved
 * by one thread along one seeded {@link tessera.simulation.world.Timeline}. Each fake does the
 * worst that its port's contract allows.
 */
package tessera.simulation.world;
