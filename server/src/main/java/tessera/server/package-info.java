/** The real processes: each hands the engine its threads, network, files and record. */
package tessera.server;
