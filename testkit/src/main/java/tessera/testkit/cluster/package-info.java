/**
 * The real core on simulated machines, and a client that uses it as a real one would. This is not
 * part of the test kit's API.
 */
package tessera.testkit.cluster;
