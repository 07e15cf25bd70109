/**
 * A round as one worker runs it. {@link tessera.engine.kernel.TableShare} is the way in. A kernel
 * sees it through {@link tessera.engine.kernel.KernelPartition}, which hands out views of tables
 * ({@code view}) and of links ({@code pages}), and its output file ({@code part}).
 */
package tessera.engine.kernel;
