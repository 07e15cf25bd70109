package tessera.frontier;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Derived;
import tessera.api.Kernel;
import tessera.api.LongAggregate;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Partition;
import tessera.api.Tables;
import tessera.frontier.protocol.HostKeys;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/**
 * Moves each URL that was stored before format 10 to the queue that {@link HostKeys} gives it,
 * once. Until then a host could have a queue for each of its spellings.
 *
 * <p>In each pass a partition takes in what the last pass sent it, and then reads on through its
 * URLs, and sends copies of those that belong elsewhere. At a queue's end it removes them. Its
 * progress and the transfers are in tables, so any pass may be saved. No call is answered
 * meanwhile. Before any of that, passes of their own move all {@link FormerQueues}.
 */
final class Conversion {
  private static final int MOST_READ_EACH_PASS = 1 << 18;

  /** What a pass holds in memory for each URL that it counts. */
  private static final int BYTES_OF_READ = 256;

  /** A partition with former queues left adds this to what is unfinished, and others 1. */
  private static final long MOVING = 1L << 32;

  /** A queue counts as so many URLs, since it stays in memory until the pass ends. */
  static final int COST_OF_QUEUE = 8;

  private static final int QUEUES_READ_TOGETHER = 256;

  /** By all partitions together, which may all send to one. */
  private static final long SENT_BYTES_EACH_PASS = 32 << 20;

  /**
   * The next URL to read, and what those before it in its queue have shown.
   *
   * @param speltAsKey how many have the queue's key as their host
   * @param sent how many belong elsewhere
   */
  record Progress(int queue, int position, int speltAsKey, int sent) {
    static final Progress DONE = at(Integer.MAX_VALUE);

    static Progress at(int queue) {
      return new Progress(queue, 0, 0, 0);
    }
  }

  private final FrontierTables saved;
  private final Derived<FrontierPartition> held;
  private final ObjectTable<Long, Progress> progress;
  private final ObjectTable<Long, List<QueueTransfer>> transfers;
  private final LongAggregate unfinished;
  private final Kernel<Codec.Nothing> convert;
  private final Kernel<Codec.Nothing> move;

  Conversion(Tables tables, FrontierTables saved, Derived<FrontierPartition> held) {
    this.saved = saved;
    this.held = held;
    progress = saved.progress();
    transfers = saved.transfers();
    unfinished = tables.longAggregate("unconverted", Merge.sum());
    convert = tables.kernel("convert", this::convert);
    move = tables.kernel("move", this::move);
  }

  /**
   * The frontier's program. A checkpoint from before format 11 lies in a step of a loop that began
   * by serving, so after a recovery the first {@code serve} is only replayed, and the passes come
   * before any call. In a frontier that is new or converted, the first pass finds nothing to do.
   *
   * <p>The step never ends, so later recoveries replay the passes too. A pass that ran again would
   * have to be saved before any query was answered, and queries must not wait for disks.
   */
  void convertAndServe(Controller controller) {
    controller.loop(
        Codec.NOTHING,
        Codec.Nothing.NOTHING,
        _ -> true,
        state -> {
          controller.serve();
          finish(controller);
          controller.serveForever();
          return state;
        });
  }

  /** Runs the passes that are left. */
  void finish(Controller controller) {
    for (long left = 1; left != 0; left = controller.get(unfinished)) {
      controller.pass(left >= MOVING ? move : convert);
    }
  }

  private void move(Partition partition) {
    boolean goesOn = false;
    if (saved.formerQueues().areLeftIn(partition)) {
      long key = FrontierTables.key(partition.index(), 1);
      Progress before = partition.of(progress).get(key).orElse(Progress.at(0));
      Pass pass = new Pass(partition);
      Optional<Progress> after =
          saved.formerQueues().move(pass.frontier, partition, pass.round, before, pass.readsLeft);
      pass.frontier.endRound(pass.round);
      after.ifPresentOrElse(
          each -> partition.of(progress).put(key, each), () -> partition.of(progress).remove(key));
      goesOn = after.isPresent();
    }
    partition.update(unfinished, goesOn ? MOVING : 1);
  }

  private void convert(Partition partition) {
    if (saved.formerQueues().areLeftIn(partition)) {
      // Others have no queues yet, and so send nothing that this one would have to take in.
      move(partition);
      return;
    }
    long ownKey = FrontierTables.key(partition.index(), 0);
    Progress before = partition.of(progress).get(ownKey).orElse(Progress.at(0));
    Map<Long, List<QueueTransfer>> arrived = new TreeMap<>();
    partition.of(transfers).forEach(arrived::put);
    if (before.equals(Progress.DONE) && arrived.isEmpty()) {
      return;
    }
    Pass pass = new Pass(partition);
    arrived.forEach(
        (key, batch) -> {
          partition.of(transfers).remove(key);
          batch.forEach(transfer -> pass.frontier.adopt(pass.round, transfer));
        });
    Progress after = pass.readFrom(before);
    pass.frontier.endRound(pass.round);
    pass.outgoing.forEach(
        (receiver, batch) ->
            partition.of(transfers).put(FrontierTables.key(receiver, partition.index()), batch));
    partition.of(progress).put(ownKey, after);
    partition.update(unfinished, after.equals(Progress.DONE) && pass.outgoing.isEmpty() ? 0 : 1);
  }

  /** No release recorded whether a key was given. One that is its URL's host counts as a host. */
  private static Url placed(Url url) {
    String key = url.queue().key();
    return key.equals(HostKeys.spelling(url.text())) || !HostKeys.isAmbiguous(key)
        ? url.atHost()
        : url;
  }

  /** One partition's reading in one pass. */
  private final class Pass {
    final Partition partition;
    final FrontierPartition frontier;
    final RoundWrites round;
    final Map<Integer, List<QueueTransfer>> outgoing = new TreeMap<>();
    private long readsLeft;
    private long bytesLeft;

    Pass(Partition partition) {
      this.partition = partition;
      frontier = partition.get(held);
      round = frontier.beginRound(partition);
      readsLeft = Math.clamp(round.stateRoomBytes() / BYTES_OF_READ, 1, MOST_READ_EACH_PASS);
      bytesLeft = SENT_BYTES_EACH_PASS / partition.count();
    }

    Progress readFrom(Progress start) {
      for (int from = start.queue; ; ) {
        List<Integer> numbers = frontier.queues.numbersFrom(from, QUEUES_READ_TOGETHER);
        if (numbers.isEmpty()) {
          return Progress.DONE;
        } else if (readsLeft <= 0) {
          return Progress.at(from);
        }
        for (Queue queue : frontier.queues.withNumbers(round, numbers)) {
          if (!queue.isDeleted()) {
            Progress reached =
                read(queue, queue.number == start.queue ? start : Progress.at(queue.number));
            if (reached.position < queue.members.count()) {
              return reached;
            }
            finish(queue, reached);
          }
          readsLeft -= COST_OF_QUEUE;
        }
        from = numbers.getLast() + 1;
      }
    }

    private Progress read(Queue queue, Progress from) {
      Map<QueueName, QueueTransfer> byReceiver = new LinkedHashMap<>();
      int position = from.position;
      int speltAsKey = from.speltAsKey;
      int sent = from.sent;
      for (; position < queue.members.count() && readsLeft > 0 && bytesLeft > 0; position++) {
        readsLeft--;
        int slot = queue.members.slot(round, position);
        Url url = placed(queue.stored(round, slot).in(queue.name));
        speltAsKey += HostKeys.spelling(url.text()).equals(queue.name.key()) ? 1 : 0;
        if (!url.queue().equals(queue.name)) {
          UrlState state = UrlState.of(round, queue, slot);
          byReceiver
              .computeIfAbsent(url.queue(), _ -> send(transferFor(queue, url)))
              .urls()
              .add(new UrlState(state.url().movedTo(url), state.lease(), state.due()));
          bytesLeft -= state.url().listedIn(queue.name).roughBytes();
          sent++;
        }
      }
      return new Progress(queue.number, position, speltAsKey, sent);
    }

    /** The URL {@code http://a\@b/} was filed under b, whose settings are not those of a. */
    private static QueueTransfer transferFor(Queue from, Url url) {
      return url.queue().equals(from.name.asHost()) || !url.text().contains("\\")
          ? QueueTransfer.withSettings(from, url.queue())
          : QueueTransfer.withoutSettings(from, url.queue());
    }

    private void finish(Queue queue, Progress read) {
      QueueName host = queue.name.asHost();
      if (!host.equals(queue.name)) {
        boolean onlyItsHost = read.position > 0 && read.speltAsKey == read.position;
        boolean isHost = onlyItsHost || !HostKeys.isAmbiguous(queue.name.key());
        // A key that may have meant either a word or a host leaves its settings to both.
        if (isHost || read.position == 0) {
          send(QueueTransfer.withSettings(queue, host));
        }
        if (onlyItsHost || (isHost && read.position == 0)) {
          partition.of(saved.formerKeys()).update(queue.name, true);
        }
        if (isHost) {
          frontier.delete(round, queue);
          return;
        }
      }
      if (read.sent > 0) {
        frontier.remove(round, queue, url -> !placed(url).queue().equals(queue.name), false);
      }
    }

    private QueueTransfer send(QueueTransfer transfer) {
      outgoing
          .computeIfAbsent(transfer.to().partition(partition.count()), _ -> new ArrayList<>())
          .add(transfer);
      return transfer;
    }
  }
}
