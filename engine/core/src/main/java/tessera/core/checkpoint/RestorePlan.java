package tessera.core.checkpoint;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.core.store.Manifest;
import tessera.core.store.SegmentSearch.BadCopy;
import tessera.protocol.Placement;
import tessera.protocol.SavedFileName;
import tessera.protocol.Wire;

/** The driver's side of the step that fills every worker's tables from a checkpoint. */
public final class RestorePlan {
  /** One worker's chains, and the addresses of the live holders of their checkpoint files. */
  record Command(
      List<Manifest.Chain> chains, List<Manifest.SavedFile> files, Map<String, String> addresses) {}

  /**
   * How a restore went.
   *
   * @param lost checkpoint files of which too many copies or stripes are bad
   * @param unavailable files that could not be read, but have a holder that did not answer
   */
  public record Result(
      List<BadCopy> bad, List<SavedFileName> lost, List<SavedFileName> unavailable) {
    public boolean isWhole() {
      return lost.isEmpty() && unavailable.isEmpty();
    }

    Result plus(Result other) {
      return new Result(
          union(bad, other.bad), union(lost, other.lost), union(unavailable, other.unavailable));
    }

    private static <T> List<T> union(List<T> some, List<T> others) {
      return Stream.concat(some.stream(), others.stream()).distinct().toList();
    }
  }

  private RestorePlan() {}

  /**
   * What to tell each worker.
   *
   * @param addresses of the workers that are alive, by name, whether or not they are in the epoch
   */
  public static Map<Integer, byte[]> commands(
      Manifest manifest, Placement placement, Map<String, String> addresses) {
    Map<SavedFileName, Manifest.SavedFile> files = new HashMap<>();
    manifest.files().forEach(file -> files.put(file.name(), file));
    Map<Integer, List<Manifest.Chain>> byOwner =
        manifest.chains().stream()
            .collect(Collectors.groupingBy(chain -> placement.ownerOf(chain.partition())));
    Map<Integer, byte[]> commands = new TreeMap<>();
    byOwner.forEach(
        (owner, chains) -> {
          List<Manifest.SavedFile> needed =
              chains.stream()
                  .flatMap(chain -> chain.segments().stream())
                  .map(Manifest.Segment::file)
                  .distinct()
                  .map(files::get)
                  .toList();
          Map<String, String> live = new TreeMap<>();
          needed.stream()
              .flatMap(file -> file.holders().stream())
              .filter(addresses::containsKey)
              .forEach(holder -> live.put(holder, addresses.get(holder)));
          commands.put(owner, Wire.encode(Command.class, new Command(chains, needed, live)));
        });
    return commands;
  }

  /** Any file that cannot be read because too few of its holders are alive. */
  public static Optional<Manifest.SavedFile> outOfReach(Manifest manifest, Set<String> alive) {
    return manifest.files().stream()
        .filter(file -> !file.holders().isEmpty() && file.copiesAmong(alive) == 0)
        .findFirst();
  }
}
