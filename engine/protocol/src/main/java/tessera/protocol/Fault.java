package tessera.protocol;

/**
 * Whose fault a {@link Failure} may be. The leader decides a job's fate by this, and never by a
 * message. One process cannot know whether others would fail too, so a fault says only what that
 * process found.
 *
 * <p>The code that throws knows what failed, and says so on any exception:
 *
 * <pre>
 * throw new Fault.UnknownStore(name).tag(new BadInputException(name + ": not a known NameNode"));
 * </pre>
 *
 * <p>The exception's type still gives the exit status, should the job fail of it. The tag outlasts
 * wrapping, as long as the exception stays the cause. An exception without a tag has the fault of
 * its type, which each record below names.
 */
public sealed interface Fault {
  /** A bug or bad input, which any machine would meet. Any exception that is not named below. */
  record OfJob() implements Fault {}

  /** An {@code IOException} that the job's own code threw. It gets a few attempts. */
  record OfJobIo() implements Fault {}

  /**
   * The machine's own disk has failed. The job goes on without the machine.
   *
   * @param writing whether it is full or hung, and has not merely damaged a temporary file
   */
  record OfDisk(boolean writing) implements Fault {}

  /**
   * This machine lacks something that others may have, such as the right to read a file. In the
   * driver, or on most workers, the fault is the job's. A native library that does not load.
   */
  record OfMachine() implements Fault {}

  /**
   * A store or a peer is out of reach, and is waited for. Any {@code IOException} that is not named
   * elsewhere here.
   */
  record Outage() implements Fault {}

  /**
   * A directory or a NameNode is unknown here, or this machine lacks the settings for a store. That
   * is an outage if the job has used it before, or if other machines know it.
   */
  record UnknownStore(String location) implements Fault {}

  /** A file that was listed is not there. The driver is believed, but a worker may lack a mount. */
  record MissingFile() implements Fault {}

  /**
   * A store has answered that a location is wrong or forbidden. It gets a few attempts. A {@code
   * NoSuchFileException}, {@code FileNotFoundException}, {@code AccessDeniedException}, {@code
   * NotDirectoryException} or {@code FileSystemLoopException}. Stores tag their other such answers.
   */
  record Refused() implements Fault {}

  /**
   * The job does not fit. An {@code OutOfMemoryError}, or {@link Failure.TooLarge}.
   *
   * @param estimated whether a check of the workers' heaps says so, and no heap has run out
   */
  record NoRoom(boolean estimated) implements Fault {}

  /** A member of the epoch, perhaps another, cannot write its copy of a file, and has no spare. */
  @Since(10)
  record OfHolder(int rank) implements Fault {}

  /** Marks an exception as having this fault, and returns it. */
  default <T extends Throwable> T tag(T thrown) {
    thrown.addSuppressed(new Faults.Tag(this));
    return thrown;
  }

  /** The outermost tag of an exception and its causes, or else the fault of its type. */
  static Fault of(Throwable thrown) {
    return Faults.of(thrown);
  }
}
