/**
 * A round as one worker runs it. {@link tessera.engine.kernel.TableShare} is the way in. A kernel
 * sees it through {@link tessera.engine.kernel.KernelPartition}, which hands out views of tables
 * ({@code view}) and of inputs ({@link tessera.engine.kernel.KernelInput}), and its output files
 * ({@code part}).
 */
package tessera.engine.kernel;
