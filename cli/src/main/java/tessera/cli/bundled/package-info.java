/** The jobs that can be run by name, and how a command chooses one of them or the user's own. */
package tessera.cli.bundled;
