/** The real core on fake machines, and a client that uses it as a real one would. */
package tessera.simulation.cluster;
