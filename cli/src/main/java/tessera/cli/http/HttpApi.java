package tessera.cli.http;

import io.netty.channel.Channel;
import java.time.Duration;
import tessera.client.ProtocolClient;
import tessera.core.task.FairQuota;
import tessera.net.ConnectionLimiter;
import tessera.net.HttpAcceptor;
import tessera.net.cluster.Credentials;
import tessera.protocol.Frames;
import tessera.protocol.Identity;
import tessera.protocol.Role;

/** One controller's HTTP API. Nothing else of it is loaded until a client connects. */
public final class HttpApi implements HttpAcceptor {
  /** Short, so that the client of a controller that is cut off soon tries another. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Shared by the requests in progress, in the units of {@link HttpRoute#cost}. */
  private static final int CAPACITY = 256;

  static final int MAX_BODY_BYTES = 1 << 20;

  /** For a client that may submit jobs: the largest jar in Base64, and its arguments. */
  private static final int MAX_SUBMISSION_BYTES = Frames.MAX_VALUE_BYTES / 3 * 4 + MAX_BODY_BYTES;

  private final ProtocolClient leader;
  private final Credentials credentials;
  private final FairQuota openRequests = new FairQuota(CAPACITY);

  public HttpApi(ProtocolClient client, Credentials credentials) {
    leader = client.withTimeout(TIMEOUT);
    this.credentials = credentials;
  }

  @Override
  public void accept(Channel channel, Identity peer, ConnectionLimiter limiter, long openedNanos) {
    Router router =
        new Router(
            leader.onBehalfOf(peer, channel::isActive),
            peer,
            credentials,
            openRequests,
            new Names(openedNanos));
    int bodyBytes = peer.role().includes(Role.SUBMIT) ? MAX_SUBMISSION_BYTES : MAX_BODY_BYTES;
    var limits =
        new HttpConnection.Limits("the credentials " + peer.serialText(), bodyBytes, 60, 60);
    HttpConnection.install(channel, limits, limiter, router);
  }
}
