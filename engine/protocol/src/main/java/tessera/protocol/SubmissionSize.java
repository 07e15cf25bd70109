package tessera.protocol;

import java.util.Optional;

/** The limit on a job's name and arguments. A client checks it before it looks at any path. */
public final class SubmissionSize {
  private static final int MAX_BYTES = 256 << 10;

  /** An empty argument takes a byte on the wire, and a few dozen as an object. */
  private static final long BYTES_PER_ARGUMENT = 32;

  private SubmissionSize() {}

  /** The job has a digest in place of its jar. */
  public static Optional<String> whyTooLarge(JobSpec job) {
    long bytes = Wire.encode(JobSpec.class, job.withVolumes(Volumes.NONE)).length;
    return bytes + BYTES_PER_ARGUMENT * job.arguments().size() > MAX_BYTES
        ? Optional.of(
            "a job's arguments may take at most %d KiB; name many inputs by a pattern"
                .formatted(MAX_BYTES >> 10))
        : Optional.empty();
  }
}
