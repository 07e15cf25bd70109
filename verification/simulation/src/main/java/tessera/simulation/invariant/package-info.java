/**
 * What must hold in every run. The five promises are {@link
 * tessera.simulation.invariant.MergedExactlyOnce}, {@link
 * tessera.simulation.invariant.ReadsSeeTheLastBarrier}, {@link
 * tessera.simulation.invariant.SavedMeansDurable}, {@link
 * tessera.simulation.invariant.CrashesLeaveResultsIdentical} and {@link
 * tessera.simulation.invariant.NeverServedStale}.
 */
package tessera.simulation.invariant;
