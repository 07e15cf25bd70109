/** Commands that look at or act on a running cluster. */
package tessera.cli.operate;
