package tessera.core.listing;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.core.spi.FileStore;
import tessera.core.step.Steps;
import tessera.internal.volume.Mounts;
import tessera.internal.volume.Volume;
import tessera.protocol.Volumes;

/**
 * Takes a job's listing, in the driver, and only with all the input's file systems mounted.
 *
 * @param ofJob the identities that the job was admitted with
 * @param ownStaging the name of the job's staging directory
 * @param steps run {@link InputVolumes#step}
 */
public record FirstListing(FileStore store, Volumes ofJob, String ownStaging, Steps steps) {
  /** The controllers keep it in memory. A million files take a third to a half of this. */
  private static final int MOST_BYTES = 64 << 20;

  /** An automounter mounts what the first one walks into. */
  private static final int ATTEMPTS = 2;

  /** A listing, and what is to be recorded of it. */
  public record Taken(InputListing listing, ListingSummary summary, List<byte[]> pages) {}

  /**
   * Throws {@link Volumes.MissingException} if the listing may lack files.
   *
   * @param output the directory that the job writes
   */
  public Taken take(List<? extends Input<?>> inputs, Optional<String> output) throws IOException {
    List<Lister.Source> mounted =
        inputs.stream()
            .flatMap(input -> Lister.Source.of(input).stream())
            .filter(source -> source.location().startsWith("/"))
            .toList();
    List<String> locations = mounted.stream().map(Lister.Source::location).toList();
    for (int attempt = 1; ; attempt++) {
      Mounts before = locations.isEmpty() ? Mounts.NONE : store.mounts();
      Lister lister = new Lister(store, ownStaging);
      ListingSummary summary;
      Set<String> entrances;
      try {
        summary = list(inputs, output, lister, before);
        entrances = entrancesOf(lister.listing(Volumes.NONE));
      } finally {
        InputVolumes.requireStillMounted(ofJob, locations, store);
      }
      Collection<String> compared =
          InputVolumes.compareWithWorkers(mounted, lister, entrances, before, steps);
      Mounts after = locations.isEmpty() ? Mounts.NONE : store.mounts();
      Optional<String> remounted =
          firstRemounted(InputVolumes.withMountPoints(locations, compared, after), before, after);
      if (remounted.isEmpty()) {
        InputListing listing = lister.listing(Volumes.above(compared, after));
        return new Taken(listing, summary, encode(listing));
      } else if (attempt == ATTEMPTS) {
        throw new Volumes.MissingException(
            remounted.get() + " was mounted or unmounted while the input was listed");
      }
    }
  }

  private ListingSummary list(
      List<? extends Input<?>> inputs, Optional<String> output, Lister lister, Mounts mounts)
      throws IOException {
    List<ListingSummary.Hashed> hashes = new ArrayList<>();
    for (Input<?> input : inputs) {
      for (Lister.Source source : Lister.Source.of(input)) {
        InputVolumes.requireMounted(ofJob, source.location(), mounts);
        List<FileStore.Entry> files = lister.filesOf(source, TablePins.installed());
        lister.pinMarkersOf(files);
        if (files.isEmpty()) {
          ofJob.requireSame(source.location(), mounts);
        }
        if (!input.mayBeOutput()
            || output.isEmpty()
            || !store.anyLiesIn(
                files.stream().map(FileStore.Entry::location).toList(), output.get())) {
          hashes.add(ListingSummary.Hashed.of(source, files));
        }
      }
    }
    return new ListingSummary(hashes);
  }

  /** The directories at which a listing began, and the links that it followed or could not. */
  private Set<String> entrancesOf(InputListing listing) throws IOException {
    Set<String> entrances = new TreeSet<>();
    for (Map.Entry<String, List<FileStore.Entry>> listed : listing.children().entrySet()) {
      List<String> paths = Volumes.upFrom(listed.getKey());
      if (paths.isEmpty()) {
        continue;
      }
      String directory = paths.getFirst();
      String parent = InputListing.keyOf(paths.get(Math.min(1, paths.size() - 1)));
      if (paths.size() == 1
          || !listing.children().containsKey(parent)
          || !store
              .resolveLinks(directory)
              .equals(
                  InputListing.keyOf(store.resolveLinks(parent))
                      + directory.substring(parent.length()))) {
        entrances.add(directory);
      }
      listed.getValue().stream()
          .filter(FileStore.Entry::isBrokenLink)
          .forEach(link -> entrances.add(link.location()));
    }
    return entrances;
  }

  private static Optional<String> firstRemounted(
      Collection<String> directories, Mounts before, Mounts after) throws IOException {
    for (String directory : directories) {
      Optional<Volume> then = before.volumeOf(directory);
      if (after
          .volumeOf(directory)
          .filter(now -> then.filter(now::hasMountOf).isEmpty())
          .isPresent()) {
        return Optional.of(directory);
      }
    }
    return Optional.empty();
  }

  private static List<byte[]> encode(InputListing listing) throws IOException {
    List<byte[]> pages = listing.encode();
    long bytes = pages.stream().mapToLong(page -> page.length).sum();
    if (bytes > MOST_BYTES) {
      throw new BadInputException(
          "the input has %d files, and their list takes %d MiB, of at most %d; merge small files"
              .formatted(
                  listing.children().values().stream().mapToLong(List::size).sum(),
                  bytes >> 20,
                  MOST_BYTES >> 20));
    }
    return pages;
  }
}
