/** Commands that make test data. */
package tessera.cli.generate;
