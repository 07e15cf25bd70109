/** What all commands share. */
package tessera.cli.command;
