/** The jobs that can be run by name. */
package tessera.cli.bundled;
