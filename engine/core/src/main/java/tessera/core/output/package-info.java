/**
 * A job's output directory. Epochs fence messages, not files, so every attempt writes under names
 * of its own in a staging directory, the leader records in the metadata store which files count,
 * and only those are moved into place.
 */
package tessera.core.output;
