package tessera.simulation.fault;

import static tessera.simulation.world.EventQueue.MILLISECOND;
import static tessera.simulation.world.EventQueue.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import tessera.simulation.world.Machine;
import tessera.simulation.world.Socket;

/** Broken connections, and cuts of every shape. */
final class NetworkFaults {
  static final List<Fault> ALL =
      List.of(
          new Fault("resets", NetworkFaults::reset),
          new Fault("silent connections", strike -> befall(strike, Socket::silence)),
          new Fault("cut", strike -> cut(strike, anyPaths(strike))),
          new Fault("flapping cut", NetworkFaults::flap),
          new Fault("partition", NetworkFaults::partition),
          new Fault("broken path for good", NetworkFaults::breakPath),
          new Fault("record out of reach", NetworkFaults::isolateRecord),
          new Fault("lag", NetworkFaults::lag),
          new Fault("slow link", NetworkFaults::throttle));

  private NetworkFaults() {}

  /** Several waves, so that some hit connections that are resending. */
  private static void reset(FaultInstance strike) {
    befall(strike, Socket::close);
    for (int wave = strike.random().below(6); wave > 0; wave--) {
      long delay = strike.random().span(MILLISECOND, SECOND);
      strike.nemesis().later(delay, () -> befall(strike, Socket::close));
    }
  }

  private static void befall(FaultInstance strike, Consumer<Socket> fate) {
    int oneIn = strike.random().between(1, 3);
    for (Socket socket :
        strike.victim().process().stream()
            .flatMap(node -> node.withChildren().stream())
            .flatMap(process -> process.network().sockets().stream())
            .toList()) {
      if (strike.random().oneIn(oneIn)) {
        fate.accept(socket);
      }
    }
  }

  private static BiPredicate<Machine, Machine> anyPaths(FaultInstance strike) {
    Machine victim = strike.victim();
    Machine other = strike.random().among(strike.cluster().machines());
    boolean toAll = strike.random().oneIn(2);
    int direction = strike.random().below(3);
    strike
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

  private static void cut(FaultInstance strike, BiPredicate<Machine, Machine> paths) {
    strike.afterwards(strike.world().cut(paths));
  }

  private static void flap(FaultInstance strike) {
    BiPredicate<Machine, Machine> paths = anyPaths(strike);
    long period = strike.random().span(50 * MILLISECOND, 5 * SECOND);
    for (int flap = strike.random().between(2, 6); flap > 0; flap--) {
      long down = period * strike.random().between(3, 9) / 10;
      Nemesis nemesis = strike.nemesis();
      nemesis.later((flap - 1) * period, () -> nemesis.later(down, strike.world().cut(paths)));
    }
  }

  /** Clients and the ensemble take sides too. */
  private static void partition(FaultInstance strike) {
    Set<Machine> side = new HashSet<>();
    for (Machine machine : strike.world().machines()) {
      if (strike.random().oneIn(2)) {
        side.add(machine);
      }
    }
    strike.world().log("  one side: " + side.stream().map(Machine::name).sorted().toList());
    cut(strike, (from, to) -> side.contains(from) != side.contains(to));
  }

  private static void breakPath(FaultInstance strike) {
    Machine one = strike.worker();
    Machine other = strike.random().among(strike.cluster().workers());
    if (!strike.damage().pathBrokenForGood && strike.canSpare(one) && strike.canSpare(other)) {
      strike.damage().pathBrokenForGood = true;
      strike.world().log("  " + one + " <-> " + other);
      strike.world().sever(one, List.of(other));
    }
  }

  /** The workers still hear a leader that can record nothing. */
  private static void isolateRecord(FaultInstance strike) {
    Machine ensemble = strike.cluster().ensemble().machine();
    Machine leader = strike.leader();
    boolean fromAll = strike.random().oneIn(3);
    cut(strike, (from, to) -> to.equals(ensemble) && (fromAll || from.equals(leader)));
  }

  private static void throttle(FaultInstance strike) {
    Machine machine = strike.worker();
    machine.setBandwidth(strike.random().span(1_000, 100_000));
    strike.afterwards(() -> machine.setBandwidth(0));
  }

  private static void lag(FaultInstance strike) {
    Machine machine = strike.victim();
    machine.setLag(strike.random().span(5 * MILLISECOND, 2 * SECOND));
    strike.afterwards(() -> machine.setLag(0));
  }
}
