/**
 * What all input tables share: graphs, records, vectors and values.
 *
 * <p>{@link tessera.core.input.Scan} lists an input in splits, and {@link
 * tessera.core.input.SplitAssignment} says who should read which. {@link
 * tessera.core.input.LocalFile} keeps what a worker builds from the splits on its own disk, so that
 * it need not fit in memory.
 */
package tessera.core.input;
