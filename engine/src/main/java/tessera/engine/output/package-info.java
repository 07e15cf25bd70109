/**
 * A job's output directory. Epochs fence messages, not files, so every attempt writes under names
 * of its own in a staging directory, the record picks the winners, and only those are published.
 */
package tessera.engine.output;
