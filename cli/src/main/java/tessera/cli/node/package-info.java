/** The commands that are a cluster's processes: a controller and a worker. */
package tessera.cli.node;
