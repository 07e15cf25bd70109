import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * A stream of puts, with a bound on those unacknowledged. A failure ends the benchmark, unless it
 * has a taker.
 */
final class Stream implements StreamObserver<AckMessage>, AutoCloseable {
  private final int window;
  private final Semaphore room;
  private final Consumer<String> acknowledged;
  private final Consumer<String> failed;
  private final StreamObserver<URLItem> items;

  Stream(Channel channel, int window, Consumer<String> acknowledged) {
    this(
        channel,
        window,
        acknowledged,
        id -> {
          throw new IllegalStateException("not saved: " + id);
        });
  }

  Stream(Channel channel, int window, Consumer<String> acknowledged, Consumer<String> failed) {
    this.failed = failed;
    this.window = window;
    this.acknowledged = acknowledged;
    room = new Semaphore(window);
    items = URLFrontierGrpc.newStub(channel).putURLs(this);
  }

  void put(URLItem item) {
    room.acquireUninterruptibly();
    items.onNext(item);
  }

  @Override
  public void onNext(AckMessage ack) {
    (ack.getStatus() == AckMessage.Status.OK ? acknowledged : failed).accept(ack.getID());
    room.release();
  }

  @Override
  public void onError(Throwable cause) {
    cause.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  @Override
  public void onCompleted() {}

  @Override
  public void close() {
    room.acquireUninterruptibly(window);
    items.onCompleted();
  }
}
