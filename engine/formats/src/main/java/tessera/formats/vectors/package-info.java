/**
 * Tables of input vectors. A partition is a run of the input, so its owner reads it straight from
 * the files: nothing is shuffled, and a lost partition is read again alone.
 */
package tessera.formats.vectors;
