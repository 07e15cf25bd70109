/**
 * A job's output directory. Epochs fence messages, not files, so every attempt writes under names
 * of its own in a staging directory, the metadata store picks the winners, and only those are
 * published.
 */
package tessera.core.output;
