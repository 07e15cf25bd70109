package tessera.protocol.spi;

/**
 * Running totals from which a machine's health is sampled. Only differences have a meaning.
 *
 * @param runnableNanos the time for which this process's tasks were running or ready to, summed
 *     over the tasks. Time in which the whole process stood still counts for at least one task
 * @param processorNanos the processor time that they got
 * @param diskWaitNanos the time for which any thread of the machine waited for a disk
 * @param diskBytes read and written by the machine's disks, with an allowance for each operation
 * @param networkBytes received and sent by the machine, apart from loopback
 */
public record MachineCounters(
    long runnableNanos,
    long processorNanos,
    long diskWaitNanos,
    long diskBytes,
    long networkBytes) {

  /** Where nothing is measured. */
  public static final MachineCounters NONE = new MachineCounters(0, 0, 0, 0, 0);
}
