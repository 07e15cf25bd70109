/** The commands that make a cluster, and those that start and stop it on one machine. */
package tessera.cli.cluster;
