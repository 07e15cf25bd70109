/**
 * What all input tables share: graphs, records, vectors and values.
 *
 * <p>{@link tessera.core.input.Scan} lists an input in the driver, has workers read its splits, and
 * has them read lost ones again after a fault. {@link tessera.core.input.ScanStep} is a worker's
 * part in that. {@link tessera.core.input.LocalFile} keeps what a worker builds from the splits on
 * its own disk, so that only mutable tables must fit in memory.
 */
package tessera.core.input;
