/**
 * Saving and restoring. Each worker writes its partitions as one piece, copied or striped within a
 * fixed group; the controller records a manifest of all pieces once every copy is durable; only
 * then do older pieces go.
 */
package tessera.engine.checkpoint;
