package tessera.core.stage;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.core.spi.FileStore;

/** What {@link StoredResults} tells a worker's {@link ResultStore}. */
sealed interface StoreCommand {
  /**
   * Copy these results of yours in the background.
   *
   * @param lacking whether the store is known to lack them. If not, leave out those that you have
   *     copied to it or from it
   */
  record Upload(List<Wanted> results, boolean lacking) implements StoreCommand {}

  /** Wait for your uploads, for as long as they keep ending. */
  record Finish() implements StoreCommand {}

  /** Report the files that are whole, and perhaps the fullest plan among them. */
  record Look(boolean forPlan) implements StoreCommand {}

  /** Unless {@code always}, it is copied only if that is far cheaper than its task was. */
  record Wanted(long stage, int task, boolean always) {}

  /**
   * A file's name, which says all that the driver needs to know of it.
   *
   * @param task -1 for a plan
   * @param bytes its length once it is whole
   * @param writer tells apart two workers' files of one result
   */
  record Name(long stage, int task, long digest, long bytes, long writer) {
    private static final Pattern FORM = Pattern.compile("(-[0-9a-f]{1,16}){5}");

    String locationAfter(String prefix) {
      return LongStream.of(stage, task, digest, bytes, writer)
          .mapToObj(Long::toHexString)
          .collect(Collectors.joining("-", prefix + "-", ""));
    }

    static Optional<Name> ofWhole(FileStore.Entry file, String namePrefix) {
      String rest =
          file.name().startsWith(namePrefix) ? file.name().substring(namePrefix.length()) : "";
      if (!FORM.matcher(rest).matches()) {
        return Optional.empty();
      }
      long[] parts =
          Stream.of(rest.substring(1).split("-", -1))
              .mapToLong(part -> Long.parseUnsignedLong(part, 16))
              .toArray();
      return Optional.of(new Name(parts[0], (int) parts[1], parts[2], parts[3], parts[4]))
          .filter(name -> name.bytes == file.bytes());
    }
  }

  /** {@code plan} is empty if none was asked for, or found. */
  record Report(List<Name> files, byte[] plan) {
    static final Report EMPTY = new Report(List.of(), new byte[0]);

    Report with(Report other) {
      return new Report(
          files.isEmpty() ? other.files : files, plan.length == 0 ? other.plan : plan);
    }
  }
}
