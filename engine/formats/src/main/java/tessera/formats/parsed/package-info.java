/**
 * Implements {@link tessera.api.Records}: input tables whose records a job parses itself. A
 * partition is a fixed set of splits, so nothing is shuffled, and a lost partition is read again
 * alone.
 */
package tessera.formats.parsed;
