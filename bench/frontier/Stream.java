import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** A stream of puts, with a bound on those unacknowledged. Any failure ends the benchmark. */
final class Stream implements StreamObserver<AckMessage>, AutoCloseable {
  private final int window;
  private final Semaphore room;
  private final Consumer<String> acknowledged;
  private final StreamObserver<URLItem> items;

  Stream(Channel channel, int window, Consumer<String> acknowledged) {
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
    if (ack.getStatus() != AckMessage.Status.OK) {
      throw new IllegalStateException("not saved: " + ack);
    }
    acknowledged.accept(ack.getID());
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
