/**
 * Graphs that a job builds. Their edges are messages in a mailbox, so checkpoints save them as they
 * do any table. The usual load reads that mailbox in place of files, both when the graph is built
 * and when a recovery needs its lost partitions.
 */
package tessera.graph.built;
