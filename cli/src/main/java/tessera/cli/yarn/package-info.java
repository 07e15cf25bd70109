/** {@code tessera yarn} and its subcommands. */
package tessera.cli.yarn;
