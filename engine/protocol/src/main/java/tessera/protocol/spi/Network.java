package tessera.protocol.spi;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import tessera.protocol.Identity;

/**
 * Connections that carry whole frames in order. A connection may break or fall silent at any time,
 * losing any suffix of what was sent; the core resends and deduplicates.
 */
public interface Network {
  /** The most bytes in one frame. A peer that announces more is disconnected. */
  int MAX_FRAME_BYTES = 64 << 20;

  /** The {@code host:port} at which others reach this node; empty if it does not listen. */
  default String address() {
    return "";
  }

  /** Starts handing connections made to {@link #address} to the receiver. Called at most once. */
  default void accept(Receiver receiver) {
    throw new IllegalStateException("there is no address to listen at");
  }

  /** Returns at once. Frames sent meanwhile wait; a failure shows as {@link Receiver#closed}. */
  Connection connect(String address, Receiver receiver);

  /**
   * The same, with a first frame that holds no secret. It alone may be sent while the network
   * {@link #distrust distrusts} every node, so that one of another build can say so.
   */
  default Connection connect(String address, Receiver receiver, ByteBuffer greeting) {
    Connection connection = connect(address, receiver);
    connection.send(greeting, ByteBuffer.allocate(0));
    return connection;
  }

  /**
   * The same network without an address. The other end takes its connections for a client's and
   * sends no messages down them, so a heartbeat shares a job's path but never waits in its queue.
   */
  default Network withoutAddress() {
    return this::connect;
  }

  /** What this process's own certificate says. It changes when that is replaced. */
  default Identity identity() {
    return Identity.ANY_NODE;
  }

  /** Why the cluster no longer accepts this process's certificate, if that is known to be so. */
  default Optional<String> refusal() {
    return Optional.empty();
  }

  /** Why frames to and from the nodes that answer are held back, while they are. */
  default Optional<String> distrust() {
    return Optional.empty();
  }

  /** Takes a trusted node's word that the cluster has grown to these controllers. */
  default void controllersHaveGrown(List<String> controllers) {}

  /**
   * Ends and refuses the connections of the certificates with these serials: here at once, and on
   * every other node as soon as it has a path to this one.
   */
  default void revoke(List<Long> serials) {}

  /** One end of a connection, compared by identity. */
  interface Connection {
    /** Who is at the other end. Empty until that is known, and again once it has been revoked. */
    Optional<Identity> peer();

    /**
     * Sends the remaining bytes of both buffers as one frame, copying them before it returns. Never
     * blocks, and does nothing on a closed connection. Called by one thread at a time.
     */
    void send(ByteBuffer head, ByteBuffer body);

    /**
     * What is still to come of a frame that has begun to arrive, plus what the socket has yet to
     * take. While it changes, the link is slow and not dead. Callable from anywhere.
     */
    default long bytesUnderWay() {
      return 0;
    }

    /** Closes the connection without waiting for the other end. */
    void close();
  }

  /** Called on any thread, but one call at a time for each connection. */
  interface Receiver {
    /** The frame is valid only during the call. */
    void received(Connection connection, ByteBuffer frame);

    /** The last call for a connection, whichever end closed it or if it never opened. */
    void closed(Connection connection);
  }
}
