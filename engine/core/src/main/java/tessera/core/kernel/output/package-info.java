/**
 * A partition's output file for one round, as text or as columns. A round that is run again keeps
 * the file that it wrote before, if the lines prove the same.
 */
package tessera.core.kernel.output;
