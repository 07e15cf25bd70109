package tessera.simulation.fault;

import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Socket;

/** Broken connections, and cuts of every shape. */
final class NetworkFaults {
  static final List<Fault> ALL =
      List.of(
          new Fault("resets", NetworkFaults::reset),
          new Fault("silent connections", fault -> affectConnections(fault, Socket::silence)),
          new Fault("cut", fault -> cut(fault, anyPaths(fault))),
          new Fault("flapping cut", NetworkFaults::flap),
          new Fault("partition", NetworkFaults::partition),
          new Fault("broken path for good", NetworkFaults::breakPath),
          new Fault("record out of reach", NetworkFaults::isolateMetadataStore),
          new Fault("lag", NetworkFaults::lag),
          new Fault("slow link", NetworkFaults::throttle));

  static final Fault UNAWARE_LEADER =
      new Fault("deposed leader that is not told", NetworkFaults::isolateDeposedLeader);

  private NetworkFaults() {}

  /** Several waves, so that some hit connections that are resending. */
  private static void reset(FaultInstance fault) {
    affectConnections(fault, Socket::close);
    for (int wave = fault.random().below(6); wave > 0; wave--) {
      long delay = fault.random().span(MILLISECOND, SECOND);
      fault.nemesis().later(delay, () -> affectConnections(fault, Socket::close));
    }
  }

  private static void affectConnections(FaultInstance fault, Consumer<Socket> effect) {
    int oneIn = fault.random().between(1, 3);
    for (Socket socket :
        fault.victim().process().stream()
            .flatMap(node -> node.withChildren().stream())
            .flatMap(process -> process.network().sockets().stream())
            .toList()) {
      if (fault.random().oneIn(oneIn)) {
        effect.accept(socket);
      }
    }
  }

  private static BiPredicate<Machine, Machine> anyPaths(FaultInstance fault) {
    Machine victim = fault.victim();
    Machine other = fault.random().among(fault.cluster().machines());
    boolean toAll = fault.random().oneIn(2);
    int direction = fault.random().below(3);
    fault
        .world()
        .log(
            "  "
                + victim
                + List.of(" <-> ", " -> ", " <- ").get(direction)
                + (toAll ? "all" : other));
    BiPredicate<Machine, Machine> outward =
        (from, to) -> from.equals(victim) && (toAll || to.equals(other));
    BiPredicate<Machine, Machine> inward = (from, to) -> outward.test(to, from);
    return List.of(outward.or(inward), outward, inward).get(direction);
  }

  private static void cut(FaultInstance fault, BiPredicate<Machine, Machine> paths) {
    fault.afterwards(fault.world().cut(paths));
  }

  private static void flap(FaultInstance fault) {
    BiPredicate<Machine, Machine> paths = anyPaths(fault);
    long period = fault.random().span(50 * MILLISECOND, 5 * SECOND);
    for (int flap = fault.random().between(2, 6); flap > 0; flap--) {
      long down = period * fault.random().between(3, 9) / 10;
      Nemesis nemesis = fault.nemesis();
      nemesis.later((flap - 1) * period, () -> nemesis.later(down, fault.world().cut(paths)));
    }
  }

  /** Clients and the ensemble take sides too. */
  private static void partition(FaultInstance fault) {
    Set<Machine> side = new HashSet<>();
    for (Machine machine : fault.world().machines()) {
      if (fault.random().oneIn(2)) {
        side.add(machine);
      }
    }
    fault.world().log("  one side: " + side.stream().map(Machine::name).sorted().toList());
    cut(fault, (from, to) -> side.contains(from) != side.contains(to));
  }

  private static void breakPath(FaultInstance fault) {
    Machine one = fault.worker();
    Machine other = fault.random().among(fault.cluster().workers());
    if (!fault.damage().pathBrokenForGood && fault.canSpare(one) && fault.canSpare(other)) {
      fault.damage().pathBrokenForGood = true;
      fault.world().log("  " + one + " <-> " + other);
      fault.world().sever(one, List.of(other));
    }
  }

  /** The workers still hear a leader that cannot write to the metadata store. */
  private static void isolateMetadataStore(FaultInstance fault) {
    Machine ensemble = fault.cluster().ensemble().machine();
    Machine leader = fault.leader();
    boolean fromAll = fault.random().oneIn(3);
    cut(fault, (from, to) -> to.equals(ensemble) && (fromAll || from.equals(leader)));
  }

  /** The jobs' submitters turn to its successor, and readers have no reason to. */
  private static void isolateDeposedLeader(FaultInstance fault) {
    Machine leader = fault.leader();
    FaultInstance unaware = fault.lasting(fault.nanos() + 10 * SECOND);
    fault.damage().answersDelayed = true;
    fault.cluster().ensemble().depose(unaware.nanos());
    BiPredicate<Machine, Machine> outward =
        (from, to) ->
            from.equals(leader)
                && !fault.cluster().isWorker(to)
                && !to.name().startsWith("reader-");
    cut(unaware, outward.or((from, to) -> outward.test(to, from)));
  }

  private static void throttle(FaultInstance fault) {
    Machine machine = fault.worker();
    machine.setBandwidth(fault.random().span(1_000, 100_000));
    fault.afterwards(() -> machine.setBandwidth(0));
  }

  private static void lag(FaultInstance fault) {
    Machine machine = fault.victim();
    machine.setLag(fault.random().span(5 * MILLISECOND, 2 * SECOND));
    fault.afterwards(() -> machine.setLag(0));
  }
}
