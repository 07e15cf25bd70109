/**
 * Saving and restoring. Each worker writes its partitions as one piece, copied or striped within a
 * fixed group; the controller records a manifest of all pieces once every copy is durable; only
 * then do older pieces go.
 *
 * <p><b>Saving.</b> A worker's {@link tessera.engine.checkpoint.Saver} has a {@code PieceWriter}
 * send its snapshots to the piece's {@link tessera.engine.checkpoint.Holders}, or to {@code Spares}
 * if those fail or are slow, whose {@code Copies} put them on disk. From the reports, the leader's
 * {@link tessera.engine.checkpoint.Checkpoints} makes the next {@link
 * tessera.engine.checkpoint.Manifest}.
 *
 * <p><b>Restoring.</b> {@link tessera.engine.checkpoint.Restoration} tells each worker its part of
 * the manifest. Its {@link tessera.engine.checkpoint.RestoreStep} runs a {@code SegmentSearch} for
 * each segment, which reads through {@code PieceSources}: from a disk, or by {@code Fetches} from
 * another worker's {@link tessera.engine.checkpoint.PieceStore}.
 *
 * <p><b>Repairing.</b> The leader's {@link tessera.engine.checkpoint.Rereplication} has the
 * workers' {@link tessera.engine.checkpoint.Replicator}s check and copy pieces, with no job
 * running.
 */
package tessera.engine.checkpoint;
