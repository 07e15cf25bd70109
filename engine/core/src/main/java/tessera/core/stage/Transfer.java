package tessera.core.stage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;
import tessera.protocol.Placement;
import tessera.protocol.encoding.Bytes;

/**
 * Brings blocks of other workers' results into a local file. Each holder is asked once for all its
 * results, and then for the rest of whatever did not fit in an answer. Several holders are asked at
 * a time.
 *
 * <pre>
 * answer:  blocks, how many tasks are done, how many blocks of the next, CRC32C
 * block:   task, section, first, last, tag, length, bytes
 * </pre>
 */
final class Transfer {
  private static final int HEADER_BYTES = 3 * Integer.BYTES + 3 * Long.BYTES;
  private static final int TRAILER_BYTES = 3 * Integer.BYTES;
  private static final int REQUESTS_AT_ONCE = 6;

  /** Larger arrays would each take whole regions of a small heap. */
  private static final int MAX_ANSWER_BYTES = 384 << 10;

  /** Answers in flight take at most this fraction of the heap. */
  private static final int HEAP_FRACTION = 64;

  private record Asked(int holder, Request.Fetch request, CompletableFuture<byte[]> answer) {}

  private final TaskThread thread;
  private final int self;
  private final int answerBytes;

  Transfer(TaskThread thread, int self, Placement.Machine machine) {
    this.thread = thread;
    this.self = self;
    long affordable = machine.heapBytes() / HEAP_FRACTION / machine.threads() / REQUESTS_AT_ONCE;
    answerBytes = Math.clamp(affordable, 1, MAX_ANSWER_BYTES);
  }

  /** Returns the blocks, those of each task in their order. */
  List<Block> fetch(
      long stage,
      NavigableMap<Integer, int[]> tasksByHolder,
      Request.Selection selection,
      LocalFile into) {
    // Each worker starts just past itself, so that they do not all turn to one holder at once.
    Queue<Integer> holders = new ArrayDeque<>(tasksByHolder.tailMap(self, true).keySet());
    holders.addAll(tasksByHolder.headMap(self, false).keySet());
    Queue<Asked> open = new ArrayDeque<>();
    List<Block> blocks = new ArrayList<>();
    while (!holders.isEmpty() || !open.isEmpty()) {
      while (!holders.isEmpty() && open.size() < REQUESTS_AT_ONCE) {
        int holder = holders.remove();
        int[] tasks = Objects.requireNonNull(tasksByHolder.get(holder));
        open.add(ask(holder, new Request.Fetch(stage, tasks, selection, 0, answerBytes)));
      }
      Asked asked = open.remove();
      byte[] answer = thread.await(asked.answer);
      thread.checkAborted();
      restOf(asked.request, answer).ifPresent(rest -> open.add(ask(asked.holder, rest)));
      unpack(answer, into, blocks);
    }
    return blocks;
  }

  /** The holder's side, given the selected blocks of each task. */
  static byte[] answer(
      Request.Fetch request,
      IntFunction<List<Block>> selected,
      Function<Block, Optional<Block>> trimmed) {
    List<Block> chosen = new ArrayList<>();
    int bytes = 0;
    int tasksDone = 0;
    int sent = request.skipped();
    while (tasksDone < request.tasks().length && bytes < request.maxBytes()) {
      List<Block> blocks = selected.apply(request.tasks()[tasksDone]);
      for (; sent < blocks.size() && bytes < request.maxBytes(); sent++) {
        Optional<Block> block = trimmed.apply(blocks.get(sent));
        block.ifPresent(chosen::add);
        bytes += block.map(each -> HEADER_BYTES + each.bytes().length()).orElse(0);
      }
      if (sent == blocks.size()) {
        tasksDone++;
        sent = 0;
      }
    }
    ByteBuffer out = ByteBuffer.allocate(bytes + TRAILER_BYTES);
    for (Block block : chosen) {
      int length = block.bytes().length();
      out.putInt(block.task()).putInt(block.section());
      out.putLong(block.first()).putLong(block.last()).putLong(block.tag()).putInt(length);
      block.bytes().copyTo(out.array(), out.position());
      out.position(out.position() + length);
    }
    out.putInt(tasksDone).putInt(sent);
    return out.putInt(Bytes.checksum(out.array(), out.position())).array();
  }

  private Asked ask(int holder, Request.Fetch request) {
    return new Asked(holder, request, thread.ask(holder, request.encode()));
  }

  private static Optional<Request.Fetch> restOf(Request.Fetch request, byte[] answer) {
    ByteBuffer trailer = ByteBuffer.wrap(answer).position(answer.length - TRAILER_BYTES);
    int tasksDone = trailer.getInt();
    int sent = trailer.getInt();
    // TLS does not cover the buffers at both ends.
    if (trailer.getInt() != Bytes.checksum(answer, answer.length - Integer.BYTES)) {
      throw new UncheckedIOException(new IOException("a task's result was damaged on its way"));
    }
    int[] tasks = Arrays.copyOfRange(request.tasks(), tasksDone, request.tasks().length);
    return tasks.length == 0
        ? Optional.empty()
        : Optional.of(
            new Request.Fetch(
                request.stage(), tasks, request.selection(), sent, request.maxBytes()));
  }

  private static void unpack(byte[] answer, LocalFile into, List<Block> blocks) {
    ByteBuffer in = ByteBuffer.wrap(answer, 0, answer.length - TRAILER_BYTES);
    while (in.hasRemaining()) {
      int task = in.getInt();
      int section = in.getInt();
      long first = in.getLong();
      long last = in.getLong();
      long tag = in.getLong();
      int length = in.getInt();
      blocks.add(
          new Block(task, section, first, last, tag, into.append(answer, in.position(), length)));
      in.position(in.position() + length);
    }
  }
}
