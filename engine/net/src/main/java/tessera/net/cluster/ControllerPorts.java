package tessera.net.cluster;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tessera.api.BadInputException;

/**
 * Where one controller listens. Only the other controllers use the last three, and only when
 * ZooKeeper is embedded in more than one.
 *
 * @param rpc for workers and clients
 * @param quorum ZooKeeper's replication
 * @param election ZooKeeper's votes
 * @param recovery tells a restarted member how far this member's log has come
 */
public record ControllerPorts(Address rpc, Address quorum, Address election, Address recovery) {
  /** Far from the round numbers that people pick for their other ports. */
  private static final int FIRST_OFFSET = 611;

  private static final int OFFSET_STEP = 11;

  /** Some systems hand out ephemeral ports from here up. */
  private static final int LOW_PORTS_END = 16_384;

  /** Gives each controller three more ports near its own, all distinct on any one host. */
  public static List<ControllerPorts> derive(List<Address> addresses) {
    return derive(addresses, List.of());
  }

  /** The same, beside controllers that have their ports already. */
  static List<ControllerPorts> derive(List<Address> addresses, List<ControllerPorts> others) {
    Set<Address> taken = new HashSet<>();
    others.forEach(other -> taken.addAll(other.all()));
    for (Address rpc : addresses) {
      if (rpc.port() == 0) {
        throw new BadInputException("controller " + rpc + " needs a fixed port");
      }
      if (!taken.add(rpc)) {
        throw new BadInputException(
            "controller "
                + rpc
                + (others.isEmpty() ? " is listed twice" : " has an address that is in use"));
      }
    }
    List<ControllerPorts> derived = new ArrayList<>();
    for (Address rpc : addresses) {
      derived.add(
          new ControllerPorts(rpc, near(rpc, 0, taken), near(rpc, 1, taken), near(rpc, 2, taken)));
    }
    return derived;
  }

  private static Address near(Address rpc, int index, Set<Address> taken) {
    int end = rpc.port() < LOW_PORTS_END ? LOW_PORTS_END : Address.HIGHEST_PORT + 1;
    for (int offset = FIRST_OFFSET + index * OFFSET_STEP; ; offset++) {
      int above = rpc.port() + offset;
      Address candidate = new Address(rpc.host(), above < end ? above : rpc.port() - offset);
      if (taken.add(candidate)) {
        return candidate;
      }
    }
  }

  public List<Address> all() {
    return List.of(rpc, quorum, election, recovery);
  }

  static ControllerPorts of(List<Address> four) {
    return new ControllerPorts(four.get(0), four.get(1), four.get(2), four.get(3));
  }

  static ControllerPorts parse(String text) {
    String[] parts = text.trim().split(" +", -1);
    if (parts.length != 4) {
      throw new BadInputException("expected four addresses, found \"" + text + "\"");
    }
    return of(Stream.of(parts).map(Address::parse).toList());
  }

  @Override
  public String toString() {
    return rpc + " " + quorum + " " + election + " " + recovery;
  }
}
