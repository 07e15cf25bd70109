/**
 * Synthetic graphs and vectors, written to files or made as they are read. Each link or vector is a
 * function of its number, so any machine can make any part.
 */
package tessera.formats.generate;
