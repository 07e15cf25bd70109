package tessera.simulation.world;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.engine.port.Network;

/** One process's sockets. */
public final class SimulatedNetwork implements Network {
  private static final long CONNECT_RETRY = Timeline.SECOND;
  private static final int CONNECT_TRIES = 4;

  private final World world;
  private final Life life;
  private final Set<Socket> sockets = new LinkedHashSet<>();
  private @Nullable Receiver listener;

  SimulatedNetwork(World world, Life life) {
    this.world = world;
    this.life = life;
  }

  @Override
  public String address() {
    return life.machine().name() + ":" + life.port();
  }

  @Override
  public void accept(Receiver receiver) {
    if (listener != null) {
      throw new IllegalStateException("accept was called twice");
    }
    listener = receiver;
  }

  @Override
  public Connection connect(String address, Receiver receiver) {
    Machine target = world.machineAt(address);
    if (target == null) {
      throw new IllegalArgumentException("no machine ever had the address \"" + address + "\"");
    }
    int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    Socket socket = open(target, receiver);
    life.after(
        life.machine().handshakeNanos() + world.chance().around(3 * world.pace().network()),
        () -> handshake(socket, target, port, CONNECT_TRIES));
    return socket;
  }

  private void handshake(Socket socket, Machine target, int port, int tries) {
    if (!sockets.contains(socket)) {
      return;
    }
    if (world.carries(life.machine(), target) && world.carries(target, life.machine())) {
      SimulatedNetwork other = target.processAt(port).map(Life::network).orElse(null);
      if (other == null || other.listener == null) {
        socket.drop();
      } else {
        Socket.join(socket, other.open(life.machine(), other.listener));
      }
    } else if (tries > 1) {
      life.after(CONNECT_RETRY, () -> handshake(socket, target, port, tries - 1));
    } else {
      socket.drop();
    }
  }

  private Socket open(Machine remote, Receiver receiver) {
    Socket socket = new Socket(world, life, remote, receiver);
    sockets.add(socket);
    life.machine().noteConnections(sockets.size());
    return socket;
  }

  void forget(Socket socket) {
    sockets.remove(socket);
  }

  /** This process's ends of its open connections. */
  public List<Socket> sockets() {
    return List.copyOf(sockets);
  }

  void end(boolean closing) {
    sockets().forEach(closing ? Socket::close : Socket::vanish);
  }
}
