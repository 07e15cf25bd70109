package tessera.core.checkpoint;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.core.store.Manifest;
import tessera.core.store.SegmentSearch.BadCopy;
import tessera.protocol.Placement;
import tessera.protocol.SavedFileName;
import tessera.protocol.Wire;

/**
 * The leader's side of a restore: as many steps as keep the messages small, each of which gives
 * every worker its next segments.
 */
public final class RestorePlan {
  /**
   * One worker's chains, and the addresses of the live holders of their checkpoint files.
   *
   * @param checksKeys whether to make sure that the job's code places each key where it was saved
   * @param opens whether partitions may read segments in place, and copy them beside the rounds
   */
  record Command(
      List<Manifest.Chain> chains,
      List<Manifest.SavedFile> files,
      Map<String, String> addresses,
      boolean checksKeys,
      boolean opens) {}

  /**
   * How a restore went.
   *
   * @param lost checkpoint files of which too many copies or stripes are bad
   * @param unavailable files that could not be read, but have a holder that did not answer
   * @param opened whether some segment is being read in place
   */
  public record Result(
      List<BadCopy> bad,
      List<SavedFileName> lost,
      List<SavedFileName> unavailable,
      boolean opened) {
    public static final Result WHOLE =
        new Result(List.of(), List.of(), List.of(), /* opened= */ false);

    public boolean isWhole() {
      return lost.isEmpty() && unavailable.isEmpty();
    }

    public Result plus(Result other) {
      return new Result(
          union(bad, other.bad),
          union(lost, other.lost),
          union(unavailable, other.unavailable),
          opened || other.opened);
    }

    private static <T> List<T> union(List<T> some, List<T> others) {
      return Stream.concat(some.stream(), others.stream()).distinct().toList();
    }
  }

  /**
   * What the commands of one step may list, in all. A segment takes up to 30 bytes, and its file,
   * if no other segment shares that, a few hundred at most.
   */
  private static final int SEGMENTS_PER_STEP = 1 << 16;

  private final Map<SavedFileName, Manifest.SavedFile> files = new HashMap<>();
  private final Map<Integer, Deque<Manifest.Chain>> left = new TreeMap<>();
  private final Map<String, String> addresses;
  private final boolean checksKeys;
  private final boolean opens;
  private Result result = Result.WHOLE;

  /** The addresses are those of all live workers, by name, whether or not they are in the epoch. */
  public RestorePlan(
      Manifest manifest,
      Placement placement,
      Map<String, String> addresses,
      boolean checksKeys,
      boolean opens) {
    this.opens = opens;
    this.addresses = addresses;
    this.checksKeys = checksKeys;
    manifest.files().forEach(file -> files.put(file.name(), file));
    for (Manifest.Chain chain : manifest.chains()) {
      left.computeIfAbsent(placement.ownerOf(chain.partition()), _ -> new ArrayDeque<>())
          .add(chain);
    }
  }

  /** What to tell each worker in the next step. */
  public Map<Integer, byte[]> nextCommands() {
    int share = Math.ceilDiv(SEGMENTS_PER_STEP, Math.max(1, left.size()));
    Map<Integer, byte[]> commands = new TreeMap<>();
    left.forEach((owner, chains) -> commands.put(owner, command(take(chains, share))));
    left.values().removeIf(Deque::isEmpty);
    return commands;
  }

  /** Whether the latest commands were the last. */
  public boolean isAllOrdered() {
    return left.isEmpty();
  }

  /** Returns the result of the whole restore, if that step was the last or has failed. */
  public Optional<Result> stepDone(Result step) {
    result = result.plus(step);
    return result.isWhole() && !left.isEmpty() ? Optional.empty() : Optional.of(result);
  }

  /** Removes so many segments from the front, cutting a chain in two if need be. */
  private static List<Manifest.Chain> take(Deque<Manifest.Chain> chains, int segments) {
    List<Manifest.Chain> taken = new ArrayList<>();
    for (int room = segments; room > 0 && !chains.isEmpty(); ) {
      Manifest.Chain chain = chains.remove();
      int length = chain.segments().size();
      taken.add(part(chain, 0, Math.min(room, length)));
      if (length > room) {
        chains.addFirst(part(chain, room, length));
      }
      room -= length;
    }
    return taken;
  }

  private static Manifest.Chain part(Manifest.Chain chain, int from, int to) {
    return new Manifest.Chain(
        chain.table(), chain.partition(), chain.lasting(), chain.segments().subList(from, to));
  }

  private byte[] command(List<Manifest.Chain> chains) {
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
    return Wire.encode(Command.class, new Command(chains, needed, live, checksKeys, opens));
  }

  /** Any file that cannot be read because too few of its holders are alive. */
  public static Optional<Manifest.SavedFile> outOfReach(Manifest manifest, Set<String> alive) {
    return manifest.files().stream()
        .filter(file -> !file.holders().isEmpty() && file.copiesAmong(alive) == 0)
        .findFirst();
  }
}
