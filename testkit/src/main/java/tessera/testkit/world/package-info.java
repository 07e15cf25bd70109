/**
 * The deterministic simulator: machines, processes, a network, disks and the metadata store, all
 * driven by one thread from one seeded {@link tessera.testkit.world.EventQueue}. Each does the
 * worst that the contract of its interface allows. This is not part of the test kit's API.
 */
package tessera.testkit.world;
