/**
 * A round as one worker runs it. {@link tessera.engine.kernel.TableShare} is the way in; kernels
 * see it through {@link tessera.engine.kernel.KernelPartition} and its views.
 */
package tessera.engine.kernel;
