/**
 * A round as one worker runs it. {@link tessera.core.kernel.RoundRunner} is the entry point. A
 * kernel sees it through {@link tessera.core.kernel.KernelPartition}, which hands out views of
 * tables ({@code view}) and of inputs ({@link tessera.core.kernel.KernelInput}), and its output
 * files ({@code output}).
 */
package tessera.core.kernel;
