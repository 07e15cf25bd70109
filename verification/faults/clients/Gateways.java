import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.URLFrontierGrpc.URLFrontierBlockingStub;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.Empty;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** The frontier's port on every controller. */
final class Gateways {
  private static final int DEADLINE_SECONDS = 10;

  private final List<ManagedChannel> channels = new ArrayList<>();

  Gateways(List<String> addresses, Path credentialsOrNull) throws IOException {
    ChannelCredentials credentials = InsecureChannelCredentials.create();
    if (credentialsOrNull != null) {
      File certificate = credentialsOrNull.resolve("certificate.pem").toFile();
      credentials =
          TlsChannelCredentials.newBuilder()
              .trustManager(certificate)
              .keyManager(certificate, credentialsOrNull.resolve("key.pem").toFile())
              .build();
    }
    for (String address : addresses) {
      channels.add(
          Grpc.newChannelBuilder(address, credentials).overrideAuthority("frontier").build());
    }
  }

  int count() {
    return channels.size();
  }

  int any(Random random) {
    return random.nextInt(count());
  }

  URLFrontierBlockingStub at(int gateway) {
    return URLFrontierGrpc.newBlockingStub(channels.get(gateway))
        .withDeadlineAfter(DEADLINE_SECONDS, TimeUnit.SECONDS);
  }

  /** Returns the status of each item that was answered, by its id. */
  Map<String, String> put(int gateway, List<URLItem> items) {
    Map<String, String> answers = new HashMap<>();
    var call =
        URLFrontierGrpc.newBlockingV2Stub(channels.get(gateway))
            .withDeadlineAfter(DEADLINE_SECONDS, TimeUnit.SECONDS)
            .putURLs();
    try {
      for (URLItem item : items) {
        call.write(item);
      }
      call.halfClose();
      while (call.hasNext()) {
        AckMessage answer = call.read();
        answers.put(answer.getID(), answer.getStatus().name());
      }
    } catch (StatusException | InterruptedException _) {
      Loops.rest(50);
    }
    return answers;
  }

  /** Otherwise gRPC waits ever longer before it tries a controller that was down. */
  void reconnect(int gateway) {
    channels.get(gateway).resetConnectBackoff();
    Loops.rest(200);
  }

  /**
   * Makes a call that a gateway answers by itself, and records it if that was slow. A URL that
   * arrived during such a stall may have left the controller much earlier.
   */
  void watchForStall(int gateway) {
    double start = History.now();
    Loops.rest(50);
    try {
      at(gateway).listNodes(Empty.getDefaultInstance());
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.UNAVAILABLE) {
        reconnect(gateway);
      }
    }
    if (History.now() - start > 0.4) {
      History.add("stall", start, "gateway", gateway);
    }
  }
}
