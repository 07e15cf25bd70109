/** Parquet records in and results out. Loaded with the optional libraries. */
package tessera.formats.parquet;
