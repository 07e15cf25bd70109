package tessera.core.metadata;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import tessera.core.spi.MetadataStore.Replica;
import tessera.core.spi.MetadataStore.Replicas;
import tessera.protocol.Message.Heartbeat;

/**
 * Who may hold records that this copy of the metadata store lacks. It is kept in the store, so that
 * a controller that falls behind already knows whom to ask.
 *
 * @param controllers by address, each as it last was while it had caught up
 * @param witnesses the workers that may be given a copy, the longest serving first
 * @param required whether the cluster has ever had three workers, so that a write must wait for a
 *     third disk even while there is none
 * @param termOffset added to the ensemble's count of terms, which lost disks can set back
 * @param partial whether a copy is being written over the store, which is then of no use without it
 */
record Roster(
    Map<String, Replica> controllers,
    List<Witness> witnesses,
    boolean required,
    long termOffset,
    boolean partial) {
  static final String KEY = "roster";
  static final Roster NONE = new Roster(Map.of(), List.of(), false, 0, false);

  private static final Pattern MADE_UP_NAME = Pattern.compile("worker-[0-9a-f]{12}");

  /**
   * A worker, and the place of its disk.
   *
   * @param host the worker's own, or {@code CONTROLLER/HOST} on the machine of the controller with
   *     that address. A plus sign before it marks a newcomer, of whom a controller that is behind
   *     may have no way to learn.
   */
  record Witness(String name, String host, String stateDirectory) {
    private static final String NEWCOMER = "+";

    static Witness of(Heartbeat heartbeat) {
      return new Witness(
          heartbeat.worker().name(), heartbeat.worker().host(), heartbeat.stateDirectory());
    }

    Witness beside(Optional<String> controller) {
      return controller.map(at -> new Witness(name, at + "/" + host, stateDirectory)).orElse(this);
    }

    boolean isNewcomer() {
      return host.startsWith(NEWCOMER);
    }

    Witness asNewcomer(boolean newcomer) {
      String place = isNewcomer() ? host.substring(NEWCOMER.length()) : host;
      return new Witness(name, newcomer ? NEWCOMER + place : place, stateDirectory);
    }

    boolean isAt(Witness place) {
      return ownHost().equals(place.ownHost()) && stateDirectory.equals(place.stateDirectory);
    }

    /** The address of the controller on its machine, or empty. */
    String controller() {
      return asNewcomer(false).host.replaceFirst("/?[^/]*$", "");
    }

    String ownHost() {
      return asNewcomer(false).host.replaceFirst(".*/", "");
    }
  }

  /**
   * The controller on that host's machine, as far as is known yet. Of several, one on that host.
   */
  Optional<String> controllerOn(String host, Replicas replicas) {
    List<String> there =
        controllers.keySet().stream().filter(at -> replicas.isOn(at, host)).sorted().toList();
    return there.stream()
        .filter(at -> at.startsWith(host + ":"))
        .findFirst()
        .or(() -> there.stream().findFirst());
  }

  /**
   * Whether this is the witness, or shows that the witness's disk is lost. Addresses are reused, so
   * a worker of another name does that only on a controller's machine: the witness was on it, the
   * controller's disk is new, and so is the directory that held the witness's made-up name. A new
   * worker may have heard from a leader that had lost its majority, and been listed by it.
   * Witnesses that share a host and a path have separate directories, so one tells nothing of them.
   */
  boolean speaksFor(Heartbeat worker, Witness witness, Replicas replicas) {
    Witness own = Witness.of(worker);
    if (own.name.equals(witness.name)) {
      return true;
    }
    return (worker.seen().revision() == 0 || worker.seenNoChange())
        && MADE_UP_NAME.matcher(witness.name).matches()
        && own.stateDirectory.equals(witness.stateDirectory)
        && witnesses.stream()
            .filter(other -> !other.equals(witness))
            .allMatch(other -> other.name.equals(own.name) ? other.isNewcomer() : !other.isAt(own))
        && controllers.keySet().stream()
            .filter(at -> own.beside(Optional.of(at)).host.equals(witness.asNewcomer(false).host))
            .anyMatch(at -> hasNewDisk(at, replicas.voting()) && replicas.isOn(at, own.host));
  }

  /** Whether so many disks are new that the rest may lack a write. */
  boolean hasLostDisks(Map<String, Replica> voting) {
    return !hasTwoOf(voting, (was, is) -> was.disk() == is.disk())
        && voting.keySet().stream().anyMatch(at -> hasNewDisk(at, voting));
  }

  private boolean hasNewDisk(String controller, Map<String, Replica> voting) {
    Replica was = controllers.get(controller);
    Replica is = voting.get(controller);
    return was != null && is != null && was.disk() != is.disk();
  }

  /** Whether two of the voting controllers are as they were. Every write reached one of any two. */
  boolean hasTwoOf(Map<String, Replica> voting, BiPredicate<Replica, Replica> same) {
    return controllers.entrySet().stream()
            .filter(known -> voting.containsKey(known.getKey()))
            .filter(known -> same.test(known.getValue(), voting.get(known.getKey())))
            .count()
        >= 2;
  }
}
