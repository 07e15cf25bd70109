package tessera.core.stage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tessera.core.input.LocalFile;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.protocol.Wire;

/**
 * One worker's part in a step that pushes small pieces of results to the workers whose tasks will
 * read them, and then the pieces that it has received. They are a cache for the next step alone,
 * which fetches whatever is not here.
 *
 * <p>If every worker fetches a few kilobytes from every other through relays, each handles four
 * messages for each worker. The shuffle carries the same pieces in one batch for each neighbour.
 * See journal/decisions/small-jobs-on-wide-clusters.md.
 */
final class Pushed implements Step {
  /** A fetch of more is worth its messages. */
  static final int MAX_PIECE_BYTES = 48 << 10;

  /** A piece may be cut from a block or two of each result, which hold far more than it does. */
  private static final int MAX_UNTRIMMED_BYTES = 8 * MAX_PIECE_BYTES;

  /** Some adjacent tasks, all on one worker. Each holder sends it one piece, or none. */
  private record Target(int worker, Work.Keys keys) {}

  private final long reader;
  private final Command.Source source;
  private final Work work;
  private final Results results;
  private final LocalFile file;
  private final int worker;
  private final int maxPieceBytes;
  private final List<Target> targets = new ArrayList<>();

  /** By target, and then by the holder that has sent them. */
  private final Map<Integer, Map<Integer, List<Block>>> received = new TreeMap<>();

  Pushed(Command.Push command, Work work, Results results, LocalFile file, int worker) {
    this.work = work;
    this.results = results;
    this.file = file;
    this.worker = worker;
    maxPieceBytes = command.maxPieceBytes();
    reader = command.part().stage();
    source = command.part().inputs().getFirst();
    Map<Integer, Target> byPosition = new TreeMap<>();
    for (int task = 0; task < command.workers().length; task++) {
      int runner = command.workers()[task];
      work.keysOf(task, new byte[0])
          .filter(_ -> runner != Stages.NOBODY)
          .ifPresent(keys -> byPosition.put(keys.position(), new Target(runner, keys)));
    }
    for (Target next : byPosition.values()) {
      boolean continues =
          !targets.isEmpty()
              && targets.getLast().worker == next.worker
              && targets.getLast().keys.precede(next.keys);
      targets.add(
          continues ? new Target(next.worker, targets.removeLast().keys.through(next.keys)) : next);
    }
  }

  @Override
  public void run(TaskThreads threads) throws IOException {
    int[] holders = source.holders();
    int[] held = IntStream.range(0, holders.length).filter(t -> holders[t] == worker).toArray();
    if (held.length == 0
        || targets.isEmpty()
        || results.bytesOf(source.stage(), targets.getFirst().keys.section()) / targets.size()
            > maxPieceBytes) {
      return;
    }
    threads.forEach(targets.size(), (thread, target) -> send(target, held, thread));
  }

  private void send(int target, int[] held, TaskThread thread) {
    Target to = targets.get(target);
    Work.Keys keys = to.keys;
    IntFunction<List<Block>> selected =
        task -> results.get(source.stage(), task).blocks(keys.section(), keys.first(), keys.last());
    long untrimmedBytes =
        Arrays.stream(held)
            .mapToObj(selected)
            .flatMap(List::stream)
            .mapToLong(block -> block.bytes().length())
            .sum();
    if (to.worker == worker || untrimmedBytes > MAX_UNTRIMMED_BYTES) {
      return;
    }
    byte[] piece =
        Transfer.answer(
            new Request.Fetch(source.stage(), held, selectionOf(keys), 0, Integer.MAX_VALUE, false),
            selected,
            block -> work.trim(block, keys.first(), keys.last()));
    if (piece.length <= maxPieceBytes) {
      thread
          .message(to.worker, 2 * Integer.BYTES + piece.length)
          .putInt(target)
          .putInt(worker)
          .put(piece);
      thread.send();
    }
  }

  private static Request.Keys selectionOf(Work.Keys keys) {
    return new Request.Keys(0, keys.section(), keys.first(), keys.last());
  }

  @Override
  public void receive(ByteBuffer message) {
    int target = message.getInt();
    int holder = message.getInt();
    byte[] piece = new byte[message.remaining()];
    message.get(piece);
    List<Block> blocks = Transfer.blocksOf(piece, file);
    synchronized (received) {
      received.computeIfAbsent(target, _ -> new HashMap<>()).put(holder, blocks);
    }
  }

  @Override
  public byte[] finish(TaskThreads threads) {
    return Wire.encode(Command.Report.class, Command.Report.EMPTY);
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return report;
  }

  /** Whether these are the pieces for a step's parts. */
  boolean isFor(List<Command.Part> parts) {
    return parts.size() == 1
        && parts.getFirst().stage() == reader
        && Arrays.equals(parts.getFirst().inputs().getFirst().holders(), source.holders());
  }

  /**
   * In the next step, on any thread: the blocks that a fetch would bring from the holders that have
   * pushed them, and perhaps a few more keys. Those holders are removed.
   */
  List<Block> take(Request.Keys wanted, NavigableMap<Integer, int[]> tasksByHolder) {
    List<Block> blocks = new ArrayList<>();
    received.forEach(
        (target, byHolder) -> {
          if (targets.get(target).keys.cover(wanted.section(), wanted.first(), wanted.last())) {
            BitSet tasks = new BitSet();
            for (int holder : byHolder.keySet()) {
              int[] own = tasksByHolder.remove(holder);
              Arrays.stream(own == null ? new int[0] : own).forEach(tasks::set);
            }
            byHolder.values().stream()
                .flatMap(List::stream)
                .filter(block -> tasks.get(block.task()))
                .filter(block -> Long.compareUnsigned(block.first(), wanted.last()) <= 0)
                .filter(block -> Long.compareUnsigned(block.last(), wanted.first()) >= 0)
                .forEach(blocks::add);
          }
        });
    return blocks;
  }

  /** Once no task reads its blocks. */
  void discard() {
    file.close();
  }
}
