package tessera.api;

/**
 * What a job does, as plain Java with loops and conditions.
 *
 * <p>It must be deterministic: given the same answers from its {@link Controller}, it makes the
 * same calls. After a fault it runs again from its start, and the calls up to the last checkpoint
 * are answered from its recorded history without running any kernel. A program that then makes a
 * different call fails the job. So take no decision from a clock, an unseeded random number or a
 * field that outlives the call, and do not catch {@link Error}.
 */
@FunctionalInterface
public interface Program {
  void run(Controller controller);
}
