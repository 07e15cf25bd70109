package tessera.core.worker;

import tessera.protocol.spi.Network;

/**
 * The same network without an address. The other end takes its connections for a client's and sends
 * no messages down them, so a heartbeat shares a job's path but never waits in its queue.
 */
record OutboundNetwork(Network network) implements Network {
  @Override
  public String address() {
    return "";
  }

  @Override
  public void accept(Receiver receiver) {
    throw new IllegalStateException("there is no address to listen at");
  }

  @Override
  public Connection connect(String address, Receiver receiver) {
    return network.connect(address, receiver);
  }
}
