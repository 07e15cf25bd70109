package tessera.cli.http;

import io.netty.channel.Channel;
import java.time.Duration;
import tessera.client.ProtocolClient;
import tessera.core.task.FairQuota;
import tessera.net.ConnectionLimiter;
import tessera.net.HttpAcceptor;
import tessera.net.cluster.Credentials;
import tessera.protocol.Identity;

/** One controller's HTTP API. Nothing else of it is loaded until a client connects. */
public final class HttpApi implements HttpAcceptor {
  /** Short, so that the client of a controller that is cut off soon tries another. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Shared by the requests in progress, in the units of {@link Route#cost}. */
  private static final int CAPACITY = 256;

  private final ProtocolClient leader;
  private final Credentials credentials;
  private final FairQuota openRequests = new FairQuota(CAPACITY);

  public HttpApi(ProtocolClient client, Credentials credentials) {
    leader = client.withTimeout(TIMEOUT);
    this.credentials = credentials;
  }

  @Override
  public void accept(Channel channel, Identity peer, ConnectionLimiter limiter) {
    Router router = new Router(leader.onBehalfOf(peer), peer, credentials, openRequests);
    HttpConnection.install(channel, peer, limiter, router);
  }
}
