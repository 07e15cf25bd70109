package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.frontier.grpc.Stubs.discovered;

import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.Active;
import crawlercommons.urlfrontier.Urlfrontier.CountUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.ListUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.Local;
import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Change;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Envelope;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;
import tessera.protocol.Frames;

@Tag("slow")
class SlowClusterTest {
  private static final int PREFACE_BYTES = 24;
  private static final int FRAME_HEADER_BYTES = 9;
  private static final int WINDOW_UPDATE = 8;

  private final FakeFrontier frontier = new FakeFrontier(1);

  @Test
  void aLeaseTakesThreeCallsHoweverSlowEachIs() throws Exception {
    try (Stubs stubs = new Stubs(frontier)) {
      stubs.put(discovered("http://a.example/"));
      List<List<Envelope>> calls = new ArrayList<>();
      Partitions partitions =
          new Partitions(
              envelopes -> {
                calls.add(envelopes);
                List<Answer> answers = frontier.call(envelopes);
                frontier.advance(Duration.ofSeconds(5));
                return answers;
              });
      partitions.count();
      calls.clear();
      List<Url> leased = new ArrayList<>();
      Command.Wanted wanted = new Command.Wanted(Optional.empty(), Optional.empty(), 9, 10_000);
      new Leasing(partitions, frontier::nanoTime)
          .lease(wanted, 1, () -> false, (url, _) -> leased.add(url));

      assertThat(leased).hasSize(1);
      assertThat(calls).hasSize(3);
    }
  }

  @Test
  void laterCallsOnASlowClusterTakeOneRoundTrip() {
    AtomicLong trips = new AtomicLong();
    Partitions partitions =
        new Partitions(
            envelopes -> {
              trips.incrementAndGet();
              List<Answer> answers = frontier.call(envelopes);
              frontier.advance(Duration.ofSeconds(3));
              return answers;
            });
    Leasing leasing = new Leasing(partitions, frontier::nanoTime);
    var wanted = new Command.Wanted(Optional.empty(), Optional.empty(), 9, 10_000);
    discover("x:1");
    leasing.lease(wanted, 1, () -> false, (_, _) -> {});
    frontier.advance(Duration.ofMinutes(1));
    trips.set(0);

    assertThat(leasing.lease(wanted, 1, () -> false, (_, _) -> {}).queues).isOne();
    assertThat(trips).hasValue(1);
  }

  @Test
  void urlThatLeavesAtItsLastMomentHasItsWholeTermWithoutAnExtension() {
    discover("x:1");
    AtomicLong leaveByNanos = new AtomicLong();
    var wanted = new Command.Wanted(Optional.empty(), Optional.empty(), 9, 10_000);
    new Leasing(new Partitions(frontier), frontier::nanoTime)
        .lease(wanted, 1, () -> false, (_, nanos) -> leaveByNanos.set(nanos));

    frontier.advance(
        Duration.ofSeconds(10).plusNanos(leaveByNanos.get() - frontier.nanoTime() - 1));
    assertThat(lease(1, 500, 9)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "語"})
  void callOfACrawlerWithASmallWindowOutlastsAStall(String letter) throws Exception {
    StallingCluster cluster = new StallingCluster();
    try (Stubs stubs = new Stubs(cluster)) {
      // Only the bytes of the longer letter exceed the window, and not its characters.
      int urls = letter.equals("x") ? 999 : 60;
      discover(
          IntStream.range(0, urls)
              .mapToObj(i -> i + ":" + letter.repeat(900))
              .toArray(String[]::new));
      try (UnreadCall call = new UnreadCall(stubs.address, 65_535)) {
        call.begun.get(1, TimeUnit.MINUTES);
        cluster.callEnded.completeOnTimeout(null, 3, TimeUnit.SECONDS).join();
        cluster.stallOver.complete(null);

        assertThat(call.readAll()).isEqualTo(Status.Code.OK);
        assertThat(call.urls).hasValue(urls);
        frontier.advance(Duration.ofSeconds(30).minusNanos(1));
        assertThat(lease(1, 500, 999)).isEmpty();
        frontier.advance(Duration.ofSeconds(1));
        assertThat(lease(2, 500, 999)).hasSize(urls);
      } finally {
        cluster.stallOver.complete(null);
      }
    }
  }

  /** The crawler's window has room for them, but its connection takes no more than 64 KiB. */
  @Test
  void unreadUrlsAreDroppedWhileTheirExtensionIsStillUnanswered() throws Exception {
    StallingCluster cluster = new StallingCluster();
    InetAddress host = InetAddress.getLoopbackAddress();
    try (Stubs stubs = new Stubs(cluster);
        ServerSocket path = new ServerSocket(0, 1, host)) {
      discover(
          IntStream.range(0, 999).mapToObj(i -> i + ":" + "x".repeat(900)).toArray(String[]::new));
      try (UnreadCall call = new UnreadCall("localhost:" + path.getLocalPort(), 1 << 20);
          Socket near = path.accept();
          Socket far = new Socket(host, stubs.server.port())) {
        Thread.startVirtualThread(() -> carryAllButWindowUpdates(near, far));
        Thread.startVirtualThread(() -> carry(far, near));

        cluster.callEnded.get(1, TimeUnit.MINUTES);
        assertThat(call.readAll()).isEqualTo(Status.Code.CANCELLED);
      } finally {
        cluster.stallOver.complete(null);
      }
    }
  }

  /** Grants leases, and then answers nothing about them. */
  private final class StallingCluster implements FrontierJob {
    final CompletableFuture<Void> callEnded = new CompletableFuture<>();
    final CompletableFuture<Void> stallOver = new CompletableFuture<>();

    @Override
    public List<Answer> call(List<Envelope> envelopes) {
      Command command = envelopes.getFirst().open().orElseThrow();
      if (command instanceof Command.Extend || command instanceof Command.Delivered) {
        Context.current().addListener(_ -> callEnded.complete(null), Runnable::run);
        stallOver.join();
      }
      return frontier.call(envelopes);
    }
  }

  /** A {@code GetURLs} call whose crawler reads one URL, and then waits. */
  private static final class UnreadCall extends ClientCall.Listener<URLInfo>
      implements AutoCloseable {
    final AtomicLong urls = new AtomicLong();
    final CompletableFuture<Void> begun = new CompletableFuture<>();
    private final CompletableFuture<Status> end = new CompletableFuture<>();
    private final ManagedChannel channel;
    private final ClientCall<GetParams, URLInfo> call;

    UnreadCall(String address, int windowBytes) {
      channel =
          NettyChannelBuilder.forTarget(address)
              .usePlaintext()
              .flowControlWindow(windowBytes)
              .build();
      call = channel.newCall(URLFrontierGrpc.getGetURLsMethod(), CallOptions.DEFAULT);
      call.start(this, new Metadata());
      call.sendMessage(GetParams.getDefaultInstance());
      call.halfClose();
      call.request(1);
    }

    Status.Code readAll() throws Exception {
      call.request(999);
      return end.get(1, TimeUnit.MINUTES).getCode();
    }

    @Override
    public void onMessage(URLInfo url) {
      urls.incrementAndGet();
      begun.complete(null);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      end.complete(status);
    }

    @Override
    public void close() {
      channel.shutdownNow();
    }
  }

  private static void carry(Socket from, Socket to) {
    try {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException _) {
      // The test is over.
    }
  }

  private static void carryAllButWindowUpdates(Socket from, Socket to) {
    try {
      DataInputStream frames = new DataInputStream(from.getInputStream());
      to.getOutputStream().write(frames.readNBytes(PREFACE_BYTES));
      while (true) {
        int lengthAndType = frames.readInt();
        byte[] frame = new byte[FRAME_HEADER_BYTES + (lengthAndType >>> 8)];
        ByteBuffer.wrap(frame).putInt(lengthAndType);
        frames.readFully(frame, 4, frame.length - 4);
        if (frame[3] != WINDOW_UPDATE) {
          to.getOutputStream().write(frame);
        }
      }
    } catch (IOException _) {
      // The test is over.
    }
  }

  @Test
  void slowClusterDoesNotCutShortTheAnswerToAQuickCrawler() throws Exception {
    AtomicBoolean first = new AtomicBoolean(true);
    FrontierJob slowOnce =
        envelopes -> {
          if (envelopes.getFirst().open().orElseThrow() instanceof Command.Delivered
              && first.getAndSet(false)) {
            new CompletableFuture<>()
                .completeOnTimeout(0, 2 * LeaseWindow.MAX_UNREAD_NANOS, TimeUnit.NANOSECONDS)
                .join();
          }
          return frontier.call(envelopes);
        };
    try (Stubs stubs = new Stubs(slowOnce)) {
      stubs.put(discovered("http://a.example/"), discovered("http://b.example/"));

      assertThat(stubs.api.getURLs(GetParams.newBuilder().setDelayRequestable(1).build()))
          .toIterable()
          .hasSize(2);
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {Command.BeginChange.class, Command.Once.class})
  void deleteThatWasGivenUpAndRepeatedSparesLaterUrls(Class<?> delayed) throws Exception {
    CompletableFuture<Void> pathBack = new CompletableFuture<>();
    CompletableFuture<Thread> handler = new CompletableFuture<>();
    CompletableFuture<Void> givenUp = new CompletableFuture<>();
    FrontierJob cutOff =
        envelopes -> {
          if (delayed.isInstance(envelopes.getFirst().open().orElseThrow())) {
            Context.current().addListener(_ -> givenUp.complete(null), Runnable::run);
            handler.complete(Thread.currentThread());
            pathBack.join();
          }
          return frontier.call(envelopes);
        };
    var queue = QueueWithinCrawlParams.newBuilder().setKey("a.example").build();
    try (Stubs first = new Stubs(cutOff);
        Stubs second = new Stubs(frontier)) {
      var call = URLFrontierGrpc.newFutureStub(first.channel).deleteQueue(queue);
      Thread late = handler.get();
      call.cancel(true);
      givenUp.get();
      second.api.deleteQueue(queue);
      second.put(discovered("http://a.example/"));
      frontier.recover();

      pathBack.complete(null);
      late.join();

      assertThat(second.get()).hasSize(1);
    }
  }

  @Test
  void settingThatWasGivenUpDoesNotDisplaceALaterOne() throws Exception {
    CompletableFuture<List<Envelope>> onItsWay = new CompletableFuture<>();
    FrontierJob late =
        envelopes -> {
          if (envelopes.getFirst().open().orElseThrow() instanceof Command.Once) {
            if (onItsWay.complete(envelopes)) {
              throw Status.UNAVAILABLE.asRuntimeException();
            }
            var _ = frontier.call(onItsWay.join());
          }
          return frontier.call(envelopes);
        };
    try (Stubs stubs = new Stubs(late)) {
      assertThatThrownBy(() -> stubs.api.setActive(Active.newBuilder().setState(true).build()))
          .hasMessageContaining("UNAVAILABLE");

      stubs.api.setActive(Active.newBuilder().setState(false).build());

      assertThat(stubs.api.getActive(Local.getDefaultInstance()).getState()).isFalse();
    }
  }

  @Test
  void aLeaseThatWasSavedLateStillHasItsWholeTerm() throws Exception {
    try (Stubs stubs = new Stubs(frontier)) {
      stubs.put(discovered("http://a.example/"));
      Deque<Duration> delays = new ArrayDeque<>();
      Partitions partitions =
          new Partitions(
              envelopes -> {
                List<Answer> answers = frontier.call(envelopes);
                frontier.advance(delays.isEmpty() ? Duration.ZERO : delays.remove());
                return answers;
              });
      partitions.count();
      delays.add(Duration.ofSeconds(8));
      List<Url> leased = new ArrayList<>();
      Command.Wanted wanted = new Command.Wanted(Optional.empty(), Optional.empty(), 9, 10_000);
      new Leasing(partitions, frontier::nanoTime)
          .lease(wanted, 1, () -> false, (url, _) -> leased.add(url));

      assertThat(leased).hasSize(1);
      frontier.advance(Duration.ofSeconds(10));
      assertThat(stubs.get()).isEmpty();
      frontier.advance(Duration.ofSeconds(2));
      assertThat(stubs.get()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateAnswerIsNotRenewedWithinAnotherAnswersDelay(boolean recovers) {
    discover("x:1", "x:2");
    assertThat(lease(1, 500, 1)).containsExactly("x:1");
    frontier.advance(Duration.ofSeconds(2));
    assertThat(lease(2, 500, 2)).containsExactly("x:2");
    if (recovers) {
      frontier.recover();
    }

    assertThat(lease(1, 1000, 1)).isEmpty();

    frontier.advance(Duration.ofSeconds(12));
    assertThat(lease(3, 500, 9)).containsExactlyInAnyOrder("x:1", "x:2");
  }

  @Test
  void copyOfALeaseThatWasDeliveredFreesNoUrl() {
    discover("x:1", "x:2");
    lease(1, 500, 1);
    assertThat(lease(1, 1000, 1)).containsExactly("x:1");
    frontier.advance(Duration.ofSeconds(3));
    lease(2, 500, 2);

    lease(1, 500, 1);
    lease(1, 1000, 1);

    frontier.advance(Duration.ofSeconds(3));
    assertThat(lease(3, 500, 9)).isEmpty();
  }

  @Test
  void lateAnswersDoNotDisplaceEachOtherForEver() {
    discover("x:1", "x:2");
    lease(1, 500, 1);
    frontier.advance(Duration.ofSeconds(2));
    lease(2, 500, 2);
    lease(1, 1000, 1);
    frontier.advance(Duration.ofSeconds(2));

    assertThat(lease(3, 500, 9)).isEmpty();
    assertThat(lease(2, 1000, 2)).containsExactly("x:2");
  }

  @Test
  void urlThatWaitedForItsCrawlerStillHasItsWholeTerm() throws InterruptedException {
    leaseOne().awaitDelivery(new ReadAfter(Duration.ofSeconds(25)));

    frontier.advance(Duration.ofSeconds(10).minusNanos(1));
    assertThat(lease(1, 500, 9)).isEmpty();
    frontier.advance(Duration.ofSeconds(1));
    assertThat(lease(2, 500, 9)).containsExactly("x:1");
  }

  @Test
  void slowCrawlerNeedsTheClusterOnlyOnceAndSoOutlastsItsStalls() throws InterruptedException {
    ReadAfter crawler = new ReadAfter(Duration.ofSeconds(25));

    leaseOne().awaitDelivery(crawler);

    assertThat(crawler.firstKeptNanos).isBetween(crawler.readNanos, Long.MAX_VALUE - 1);
  }

  @Test
  void answerTooLargeToLeaveAtOnceMayWaitWithoutAskingTheCluster() throws InterruptedException {
    discover(
        IntStream.range(0, 200).mapToObj(i -> i + ":" + "x".repeat(9000)).toArray(String[]::new));
    AtomicLong leaveByNanos = new AtomicLong();
    var wanted = new Command.Wanted(Optional.empty(), Optional.empty(), 999, 10_000);
    Leasing.Handout handout =
        new Leasing(new Partitions(frontier), frontier::nanoTime)
            .lease(wanted, 1, () -> false, (_, nanos) -> leaveByNanos.set(nanos));
    assertThat(Duration.ofNanos(leaveByNanos.get())).isGreaterThan(Duration.ofSeconds(30));

    frontier.advance(Duration.ofSeconds(25));
    assertThat(lease(1, 500, 999)).isEmpty();
    handout.awaitDelivery(new ReadAfter(Duration.ofSeconds(1)));
    frontier.advance(Duration.ofSeconds(10).minusNanos(1));
    assertThat(lease(2, 500, 999)).isEmpty();
    frontier.advance(Duration.ofSeconds(1));
    assertThat(lease(3, 500, 999)).hasSize(200);
  }

  @Test
  void slowCrawlerCostsOneExtensionWhichIsGivenBackEvenIfItsAnswerIsLost() {
    // One of two partitions has all the queues, and so is asked a second time.
    FakeFrontier uneven = new FakeFrontier(2);
    List<Command.Item> items =
        IntStream.range(0, 99)
            .mapToObj(host -> new QueueName("crawl", "host" + host))
            .filter(queue -> queue.partition(2) == 0)
            .map(queue -> new Command.Item(new Url(queue, "x:1", new byte[0]), Optional.empty()))
            .toList();
    uneven.call(List.of(Envelope.of(0, 2, new Command.Put(items, 0))));
    List<Command> asked = new ArrayList<>();
    FrontierJob losingExtensions =
        envelopes -> {
          asked.add(envelopes.getFirst().open().orElseThrow());
          List<Answer> answers = uneven.call(envelopes);
          if (asked.getLast() instanceof Command.Extend) {
            throw Status.CANCELLED.asRuntimeException();
          }
          return answers;
        };
    var wanted = new Command.Wanted(Optional.empty(), Optional.empty(), 99, 10_000);
    Leasing.Handout handout =
        new Leasing(new Partitions(losingExtensions), frontier::nanoTime)
            .lease(wanted, 3, () -> false, (_, _) -> {});
    long lastToken = ((Command.Lease) asked.getLast()).token();
    assertThat(asked).filteredOn(Command.Lease.class::isInstance).hasSizeGreaterThan(1);
    asked.clear();

    assertThatThrownBy(() -> handout.awaitDelivery(new ReadAfter(Duration.ofSeconds(5))))
        .hasMessage("CANCELLED");

    assertThat(asked)
        .containsExactly(
            new Command.Extend(lastToken, 10_000, 30_000),
            new Command.Delivered(lastToken, 10_000));
  }

  @Test
  void urlThatItsCrawlerNeverReadsIsDroppedAndLeasedAgain() {
    assertThatThrownBy(() -> leaseOne().awaitDelivery(new ReadAfter(Duration.ofDays(1))))
        .hasMessage("dropped");

    frontier.advance(Duration.ofSeconds(11));
    assertThat(lease(1, 500, 9)).containsExactly("x:1");
  }

  @Test
  void laterStepTakesOnlyWhatEarlierOnesLeftOfAQueuesLimit() {
    discover("x:1", "x:2", "x:3", "x:4");
    lease(1, 500, 2);
    frontier.advance(Duration.ofSeconds(2));

    assertThat(lease(2, 500, 3)).containsExactly("x:3");
  }

  @Test
  void answerThatWaitsForItsCrawlerKeepsNoOtherFromItsQueues() throws InterruptedException {
    Leasing.Handout unread = leaseOne();
    discover("x:2");

    unread.awaitDelivery(new ReadAfter(Duration.ofSeconds(5)));

    assertThat(lease(1, 500, 9)).containsExactly("x:2");
  }

  private Leasing.Handout leaseOne() {
    discover("x:1");
    var wanted = new Command.Wanted(Optional.empty(), Optional.empty(), 9, 10_000);
    return new Leasing(new Partitions(frontier), frontier::nanoTime)
        .lease(wanted, 1, () -> false, (_, _) -> {});
  }

  /** The outbox of a crawler that reads everything after some time. */
  private final class ReadAfter implements Leasing.Outbox {
    private final long readNanos;
    private long firstKeptNanos = Long.MAX_VALUE;

    ReadAfter(Duration time) {
      readNanos = frontier.nanoTime() + time.toNanos();
    }

    @Override
    public boolean awaitSent(long nanos) {
      long waited = Math.max(0, Math.min(nanos, readNanos - frontier.nanoTime()));
      frontier.advance(Duration.ofNanos(waited));
      return frontier.nanoTime() >= readNanos;
    }

    @Override
    public void drop() {
      throw new IllegalStateException("dropped");
    }

    @Override
    public void keepUntil(long nanos) {
      firstKeptNanos = Math.min(firstKeptNanos, nanos);
    }

    @Override
    public void askCluster(Runnable request) {
      request.run();
    }
  }

  private void discover(String... urls) {
    QueueName queue = new QueueName("crawl", "host");
    List<Command.Item> items =
        Stream.of(urls)
            .map(url -> new Command.Item(new Url(queue, url, new byte[0]), Optional.empty()))
            .toList();
    frontier.call(List.of(Envelope.of(0, 1, new Command.Put(items, 0))));
  }

  /** Asks for a term of 10 s. A queue's delay is 1 s. */
  private List<String> lease(long token, long graceMillis, int perQueue) {
    var wanted = new Command.Wanted(Optional.empty(), Optional.empty(), perQueue, 10_000);
    Command lease = new Command.Lease(token, wanted, 1, graceMillis, 100, 0);
    Answer answer = frontier.call(List.of(Envelope.of(0, 1, lease))).getFirst();
    return ((Answer.Leased) answer).urls().stream().map(Url::text).toList();
  }

  @Test
  void aShortLeaseEndsOneTermAfterItsDelivery() throws Exception {
    try (Stubs stubs = new Stubs(frontier)) {
      stubs.put(discovered("http://a.example/"));
      Partitions partitions =
          new Partitions(
              envelopes -> {
                List<Answer> answers = frontier.call(envelopes);
                frontier.advance(Duration.ofMillis(100));
                return answers;
              });
      AtomicLong deliveredNanos = new AtomicLong();
      Command.Wanted wanted = new Command.Wanted(Optional.empty(), Optional.empty(), 9, 2_000);
      new Leasing(partitions, frontier::nanoTime)
          .lease(wanted, 1, () -> false, (_, _) -> deliveredNanos.set(frontier.nanoTime()))
          .awaitDelivery(new ReadAfter(Duration.ZERO));

      frontier.advance(
          Duration.ofMillis(1_999).minusNanos(frontier.nanoTime() - deliveredNanos.get()));
      assertThat(stubs.get()).isEmpty();
      frontier.advance(Duration.ofMillis(1));
      assertThat(stubs.get()).hasSize(1);
    }
  }

  @Test
  void crawlersThatAllAskForEverythingInOneRoundAreAnsweredOverSeveral() {
    QueueName queue = new QueueName("crawl", "host");
    List<Command.Item> items =
        IntStream.range(0, 300)
            .mapToObj(
                i ->
                    new Command.Item(new Url(queue, "x:" + i, new byte[200_000]), Optional.empty()))
            .toList();
    Command noDelay = new Command.Once(0, new Change.DefaultDelay(0));
    frontier.call(
        List.of(Envelope.of(0, 1, new Command.Put(items, 0)), Envelope.of(0, 1, noDelay)));
    Command.Wanted all = new Command.Wanted(Optional.empty(), Optional.empty(), 999, 10_000);
    List<Envelope> crowd =
        IntStream.range(0, 9)
            .mapToObj(token -> Envelope.of(0, 1, new Command.Lease(token, all, 1, 0, 0, 0)))
            .toList();
    List<Answer> answers = frontier.call(crowd);
    assertThat(answers.stream().mapToLong(answer -> Answer.CODEC.encode(answer).length).sum())
        .isBetween(1L << 20, Frames.MAX_VALUE_BYTES / 2L);
    assertThat(answers.getLast()).isEqualTo(new Answer.Later());

    // Another crawler gets in first, so this one's lease is put off and asked for again.
    Deque<Envelope> ahead = new ArrayDeque<>();
    Partitions partitions =
        new Partitions(
            asked ->
                ahead.isEmpty()
                    ? frontier.call(asked)
                    : frontier.call(List.of(ahead.remove(), asked.getFirst())).subList(1, 2));
    partitions.count();
    ahead.add(crowd.getLast());
    assertThat(partitions.ask(0, new Command.Lease(9, all, 1, 0, 0, 0), Answer.Leased.class).urls())
        .isNotEmpty();
  }

  @Test
  void pageOfAListingDoesNotDelayALease() {
    int partitions = 32;
    FakeFrontier large = new FakeFrontier(partitions);
    QueueName queue = new QueueName("crawl", "host");
    List<Command.Item> items =
        IntStream.range(0, 20)
            .mapToObj(
                i ->
                    new Command.Item(new Url(queue, "x:" + i, new byte[100_000]), Optional.empty()))
            .toList();
    Command list =
        new Command.ListUrls(new Command.Search("crawl", Optional.empty(), "", false, 0), 0, 99);
    Command.Wanted one = new Command.Wanted(Optional.empty(), Optional.empty(), 1, 10_000);
    List<Command> round =
        List.of(new Command.Put(items, 0), list, list, new Command.Lease(1, one, 1, 0, 0, 0));

    assertThat(
            large.call(
                round.stream()
                    .map(each -> Envelope.of(queue.partition(partitions), partitions, each))
                    .toList()))
        .hasExactlyElementsOfTypes(
            Answer.Done.class, Answer.Page.class, Answer.Later.class, Answer.Leased.class);
  }

  @Test
  void listingsThatWaitForPagesLeaveRoomForOtherCalls() throws Exception {
    Semaphore pagesAsked = new Semaphore(0);
    CompletableFuture<Void> pagesAllowed = new CompletableFuture<>();
    FrontierJob slowToList =
        envelopes -> {
          if (envelopes.getFirst().open().orElseThrow() instanceof Command.ListUrls) {
            pagesAsked.release();
            pagesAllowed.join();
          }
          return frontier.call(envelopes);
        };
    try (Stubs stubs = new Stubs(slowToList)) {
      stubs.put(discovered("http://a.example/"));
      List<Iterator<URLItem>> listings =
          IntStream.range(0, 100)
              .mapToObj(_ -> stubs.api.listURLs(ListUrlParams.getDefaultInstance()))
              .toList();
      pagesAsked.acquire(FrontierService.MAX_LISTING_REQUESTS);

      assertThat(stubs.get()).hasSize(1);
      assertThat(pagesAsked.availablePermits()).isZero();
      pagesAllowed.complete(null);
      listings.forEach(listing -> assertThat(listing).toIterable().hasSize(1));
    }
  }

  @Test
  void filteredCountsThatWaitLeaveRoomForAListing() throws Exception {
    Semaphore searchesAsked = new Semaphore(0);
    CompletableFuture<Void> searchesAllowed = new CompletableFuture<>();
    FrontierJob slowToCount =
        envelopes -> {
          if (envelopes.getFirst().open().orElseThrow() instanceof Command.Search) {
            searchesAsked.release();
            searchesAllowed.join();
          }
          return frontier.call(envelopes);
        };
    try (Stubs stubs = new Stubs(slowToCount)) {
      stubs.put(discovered("http://a.example/"));
      CountUrlParams filtered = CountUrlParams.newBuilder().setFilter("example").build();
      var counts =
          Stream.generate(() -> URLFrontierGrpc.newFutureStub(stubs.channel).countURLs(filtered))
              .limit(FrontierService.MAX_LISTING_REQUESTS)
              .toList();
      searchesAsked.acquire(counts.size());

      try {
        var api = stubs.api.withDeadlineAfter(1, TimeUnit.MINUTES);
        assertThat(api.listURLs(ListUrlParams.getDefaultInstance())).toIterable().hasSize(1);
      } finally {
        searchesAllowed.complete(null);
      }
      for (var count : counts) {
        assertThat(count.get().getValue()).isOne();
      }
    }
  }

  @Test
  void whatMayNotHaveBeenSavedIsAcknowledgedAsFailed() throws Exception {
    try (Stubs stubs =
        new Stubs(
            _ -> {
              throw Status.UNAVAILABLE.asRuntimeException();
            })) {
      assertThat(stubs.put(discovered("http://a.example/")).getFirst().getStatus())
          .isEqualTo(AckMessage.Status.FAIL);
    }
  }

  @Test
  void aStalledClusterHoldsTheCrawlerBackAndThenAcknowledgesEverything() throws Exception {
    CompletableFuture<Void> recovered = new CompletableFuture<>();
    try (Stubs stubs = new Stubs(all -> recovered.thenApply(_ -> frontier.call(all)).join())) {
      BlockingClientCall<URLItem, AckMessage> call =
          URLFrontierGrpc.newBlockingV2Stub(stubs.channel).putURLs();
      String site = "http://a.example/" + "x".repeat(10_000);
      int written = 0;
      try {
        for (; written < 10_000; written++) {
          call.write(
              discovered(site + written).toBuilder().setID("id").build(), 1, TimeUnit.SECONDS);
        }
      } catch (TimeoutException _) {
        recovered.complete(null);
      }
      assertThat(recovered).as("100 MB were refused").isDone();
      call.halfClose();
      int acknowledged = 0;
      while (call.hasNext()) {
        acknowledged += call.read().getStatus() == AckMessage.Status.OK ? 1 : 0;
      }
      assertThat(frontier.entries("urls")).isEqualTo(written).isEqualTo(acknowledged);
    }
  }
}
