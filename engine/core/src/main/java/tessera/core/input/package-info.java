/**
 * What all input tables share. {@link tessera.core.input.LocalFile} keeps what a worker has built
 * from the input on its own disk, so that only mutable tables must fit in memory.
 */
package tessera.core.input;
