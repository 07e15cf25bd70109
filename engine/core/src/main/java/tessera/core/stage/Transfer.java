package tessera.core.stage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;
import tessera.protocol.Placement;
import tessera.protocol.encoding.Bytes;

/**
 * Brings blocks of other workers' results into a local file. Each holder is asked once for all its
 * results. Its first answer says where the later ones begin, so several requests are always on
 * their way, to one holder or to many.
 *
 * <pre>
 * answer:  the number of later answers, and for each its task and block; blocks; CRC32C
 * block:   task, section, first, last, tag, length, bytes
 * </pre>
 */
final class Transfer {
  private static final int HEADER_BYTES = 3 * Integer.BYTES + 3 * Long.BYTES;

  /** So many answers of the largest size may be on their way. */
  private static final int WINDOW_ANSWERS = 8;

  /** More may be while all have been short, as when a thousand holders have little each. */
  private static final int MAX_REQUESTS_AT_ONCE = 64;

  // An answer stays under half of one of the collector's regions, which grow with the heap.
  private static final int USUAL_ANSWER_BYTES = 384 << 10;
  private static final int MAX_ANSWER_BYTES = 768 << 10;
  private static final int HEAP_BYTES_PER_ANSWER_BYTE = 4096;

  /** Answers in flight take at most this fraction of the heap. */
  private static final int HEAP_FRACTION = 64;

  private record Wanted(int holder, Request.Fetch request) {}

  private record Asked(Wanted wanted, CompletableFuture<byte[]> answer, List<Block> blocks) {}

  private final TaskThread thread;
  private final Consumer<CompletableFuture<?>> waiter;
  private final int self;
  private final int answerBytes;
  private final int mostAtOnce;
  private Runnable onAllAsked = () -> {};

  Transfer(TaskThread thread, int self, Placement.Machine machine) {
    this(thread, thread::await, self, machine);
  }

  private Transfer(
      TaskThread thread,
      Consumer<CompletableFuture<?>> waiter,
      int self,
      Placement.Machine machine) {
    this.thread = thread;
    this.waiter = waiter;
    this.self = self;
    long affordable = machine.heapBytes() / HEAP_FRACTION / machine.threads();
    int wanted =
        Math.clamp(
            machine.heapBytes() / HEAP_BYTES_PER_ANSWER_BYTE, USUAL_ANSWER_BYTES, MAX_ANSWER_BYTES);
    answerBytes = Math.clamp(affordable / WINDOW_ANSWERS, 1, wanted);
    mostAtOnce = Math.clamp(affordable / answerBytes, WINDOW_ANSWERS, MAX_REQUESTS_AT_ONCE);
  }

  /** For work beside a thread, whose waits are not that thread's. */
  static Transfer inBackground(TaskThread thread, int self, Placement.Machine machine) {
    return new Transfer(thread, thread::awaitDetached, self, machine);
  }

  /** Has a fetch run this, once or more, when little is left to ask for. */
  Transfer onAllAsked(Runnable action) {
    onAllAsked = action;
    return this;
  }

  /** A whole result. */
  Result copy(long stage, int task, int holder, LocalFile into) {
    var tasks = new TreeMap<>(Map.of(holder, new int[] {task}));
    return Result.Writer.copy(fetch(stage, tasks, new Request.Whole(), into));
  }

  /** Returns the blocks, those of each task in their order. */
  List<Block> fetch(
      long stage,
      NavigableMap<Integer, int[]> tasksByHolder,
      Request.Selection selection,
      LocalFile into) {
    return fetch(stage, tasksByHolder, selection, _ -> into);
  }

  /** The same, into a file that depends on each block's first key. */
  List<Block> fetch(
      long stage,
      NavigableMap<Integer, int[]> tasksByHolder,
      Request.Selection selection,
      LongFunction<LocalFile> into) {
    // Each worker starts just past itself, so that they do not all turn to one holder at once.
    Queue<Wanted> unasked = new ArrayDeque<>();
    for (var half :
        List.of(tasksByHolder.tailMap(self, true), tasksByHolder.headMap(self, false))) {
      half.forEach(
          (holder, tasks) ->
              unasked.add(
                  new Wanted(
                      holder, new Request.Fetch(stage, tasks, selection, 0, answerBytes, true))));
    }
    List<Asked> open = new ArrayList<>();
    List<List<Block>> byRequest = new ArrayList<>();
    int atOnce = WINDOW_ANSWERS;
    int longest = 0;
    int answeredHolders = 0;
    while (!unasked.isEmpty() || !open.isEmpty()) {
      while (!unasked.isEmpty() && open.size() < atOnce) {
        Wanted next = unasked.remove();
        byRequest.add(new ArrayList<>());
        open.add(
            new Asked(next, thread.ask(next.holder, next.request.encode()), byRequest.getLast()));
      }
      // Until a holder has answered, nobody knows how much it has.
      if (unasked.isEmpty() && 2 * answeredHolders >= tasksByHolder.size()) {
        onAllAsked.run();
      }
      Asked asked = open.remove(awaitAny(open));
      answeredHolders += asked.wanted.request.first() ? 1 : 0;
      ByteBuffer answer = verified(asked.answer.join());
      thread.checkAborted();
      longest = Math.max(longest, answer.limit());
      atOnce = Math.clamp(WINDOW_ANSWERS * answerBytes / longest, WINDOW_ANSWERS, mostAtOnce);
      unasked.addAll(rest(asked.wanted, answer));
      unpack(answer, into, asked.blocks);
    }
    return byRequest.stream().flatMap(List::stream).toList();
  }

  /**
   * Copies those of some local blocks that are on the disk, in one pass, for a reader that takes
   * them in another order.
   */
  static List<Block> offDisk(List<Block> blocks, LocalFile into, TaskThread thread) {
    List<Block> moved = new ArrayList<>();
    byte[] buffer = {};
    for (Block block : blocks) {
      LocalFile.Block<byte[]> bytes = block.bytes();
      if (bytes.isOnDisk()) {
        thread.checkAborted();
        buffer = bytes.read(buffer);
        bytes = into.append(buffer, 0, bytes.length());
      }
      moved.add(
          new Block(
              block.task(), block.section(), block.first(), block.last(), block.tag(), bytes));
    }
    return moved;
  }

  /** One slow holder must not keep the others from being asked. */
  private int awaitAny(List<Asked> open) {
    waiter.accept(
        CompletableFuture.anyOf(
            open.stream().map(Asked::answer).toArray(CompletableFuture<?>[]::new)));
    int index = 0;
    while (!open.get(index).answer.isDone()) {
      index++;
    }
    return index;
  }

  /** The holder's side, given the selected blocks of each task. */
  static byte[] answer(
      Request.Fetch request,
      IntFunction<List<Block>> selected,
      Function<Block, Optional<Block>> trimmed) {
    List<Block> chosen = new ArrayList<>();
    IntStream.Builder starts = IntStream.builder();
    boolean full = false;
    long filled = 0;
    for (int task = 0; task < request.tasks().length && (request.first() || !full); task++) {
      List<Block> blocks = selected.apply(request.tasks()[task]);
      for (int at = task == 0 ? request.skipped() : 0;
          at < blocks.size() && (request.first() || !full);
          at++) {
        if (filled >= request.maxBytes()) {
          starts.add(task).add(at);
          full = true;
          filled = 0;
        }
        filled += sizeOf(blocks.get(at));
        if (!full) {
          chosen.add(blocks.get(at));
        }
      }
    }
    int[] later = request.first() ? starts.build().toArray() : new int[0];
    int bytes = chosen.stream().mapToInt(Transfer::sizeOf).sum();
    ByteBuffer out = ByteBuffer.allocate((later.length + 2) * Integer.BYTES + bytes);
    out.putInt(later.length / 2);
    Arrays.stream(later).forEach(out::putInt);
    List<LocalFile.Block<byte[]>> stored = chosen.stream().map(Block::bytes).toList();
    for (int at = 0, ready = 0; at < chosen.size(); at++) {
      if (at == ready) {
        ready += LocalFile.readAhead(stored.subList(at, stored.size()));
      }
      // Only now, so that the blocks at both ends are read from the disk with those between them.
      Block whole = chosen.get(at);
      trimmed
          .apply(whole)
          .ifPresent(part -> pack(sizeOf(part) < sizeOf(whole) ? part : whole, out));
    }
    out.putInt(Bytes.checksum(out.array(), out.position()));
    return out.hasRemaining() ? Arrays.copyOf(out.array(), out.position()) : out.array();
  }

  /** Those in an {@link #answer} that has no later ones. */
  static List<Block> blocksOf(byte[] answer, LocalFile into) {
    List<Block> blocks = new ArrayList<>();
    unpack(verified(answer).position(Integer.BYTES), _ -> into, blocks);
    return blocks;
  }

  private static void pack(Block block, ByteBuffer out) {
    int length = block.bytes().length();
    out.putInt(block.task()).putInt(block.section());
    out.putLong(block.first()).putLong(block.last()).putLong(block.tag()).putInt(length);
    block.bytes().copyTo(out.array(), out.position());
    out.position(out.position() + length);
  }

  private static int sizeOf(Block block) {
    return HEADER_BYTES + block.bytes().length();
  }

  /** TLS does not cover the buffers at both ends. */
  private static ByteBuffer verified(byte[] answer) {
    int length = answer.length - Integer.BYTES;
    if (ByteBuffer.wrap(answer).getInt(length) != Bytes.checksum(answer, length)) {
      throw new UncheckedIOException(new IOException("a task's result was damaged on its way"));
    }
    return ByteBuffer.wrap(answer, 0, length);
  }

  /** Each names only the tasks that its answer reaches. */
  private static List<Wanted> rest(Wanted first, ByteBuffer answer) {
    Request.Fetch all = first.request;
    int[] starts = new int[2 * answer.getInt()];
    Arrays.setAll(starts, _ -> answer.getInt());
    List<Wanted> rest = new ArrayList<>();
    for (int at = 0; at < starts.length; at += 2) {
      int end = at + 2 < starts.length ? starts[at + 2] + 1 : all.tasks().length;
      int[] tasks = Arrays.copyOfRange(all.tasks(), starts[at], end);
      var request =
          new Request.Fetch(
              all.stage(), tasks, all.selection(), starts[at + 1], all.maxBytes(), false);
      rest.add(new Wanted(first.holder, request));
    }
    return rest;
  }

  private static void unpack(ByteBuffer in, LongFunction<LocalFile> into, List<Block> blocks) {
    while (in.hasRemaining()) {
      int task = in.getInt();
      int section = in.getInt();
      long first = in.getLong();
      long last = in.getLong();
      long tag = in.getLong();
      int length = in.getInt();
      blocks.add(
          new Block(
              task,
              section,
              first,
              last,
              tag,
              into.apply(first).append(in.array(), in.position(), length)));
      in.position(in.position() + length);
    }
  }
}
