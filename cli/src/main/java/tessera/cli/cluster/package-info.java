/**
 * The commands that are a cluster's processes, and those that start and stop them on one machine.
 */
package tessera.cli.cluster;
