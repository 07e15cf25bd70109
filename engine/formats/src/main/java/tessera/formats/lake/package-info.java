/**
 * Plans the scans of Iceberg and Delta tables, with their own libraries, which are optional ones.
 */
package tessera.formats.lake;
