package tessera.core.job;

import tessera.api.BadInputException;
import tessera.api.Options;
import tessera.internal.AddedOptions;
import tessera.protocol.JobSpec;

/**
 * What a job's new version does to the other versions of its table.
 *
 * @param promotes whether it becomes the live version
 * @param keptVersions how many versions the table keeps from now on; 0 leaves that as it is
 */
public record Publishing(boolean promotes, int keptVersions) {
  public static final Publishing USUAL = new Publishing(true, 0);

  private static final String NO_PROMOTE = "--no-promote";
  private static final int MOST_KEPT_VERSIONS = 100;

  /** Of a job that has declared a table to publish. */
  public static Publishing of(JobSpec job) {
    return from(new Arguments(job.arguments(), job.directory()));
  }

  /** The same as {@link #promotes()}, for any job. */
  public static boolean promotes(JobSpec job) {
    return !job.arguments().contains(NO_PROMOTE);
  }

  static void declare(Options options, boolean publishes) {
    options.describe(
        NO_PROMOTE, "Keeps the published version beside the live one, as for a backfill.");
    options.describe(
        "--keep-versions", "How many versions the published table keeps from now on. At first 3.");
    if (!from(publishes ? options : AddedOptions.among(options)).equals(USUAL) && !publishes) {
      throw new BadInputException("--no-promote and --keep-versions need --publish");
    }
  }

  private static Publishing from(Options options) {
    return new Publishing(
        !options.flag(NO_PROMOTE),
        options
            .optionalText("--keep-versions")
            .map(_ -> (int) options.integer("--keep-versions", 1, MOST_KEPT_VERSIONS))
            .orElse(0));
  }
}
