package tessera.graph.names;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.IntConsumer;
import tessera.core.input.LocalFile;
import tessera.core.stage.Block;
import tessera.core.stage.Result;
import tessera.core.stage.ResultCopies;
import tessera.core.stage.StageRunner;
import tessera.graph.ids.Bits;
import tessera.internal.ByteSink;
import tessera.protocol.Wire;

/** Answers for the buckets of the dictionary that a worker holds. Safe for any thread. */
final class DictionaryServer {
  static final long ABSENT = -1;

  /** The stage is that of {@link MergeBuckets}, and numbers are those within the bucket. */
  record Request(long stage, int bucket, Question question) {}

  sealed interface Question {
    /**
     * For the blocks from the one that would hold a number on, until they have so many bytes. Each
     * comes after its first and last number, and its plain and stored length.
     *
     * @param skipped so many such answers are passed over first, so that several can be asked for
     *     at once
     */
    record Blocks(long number, int bytes, int skipped) implements Question {}

    /** The same, but nothing unless the holder has nothing else to do. See {@link NearNames}. */
    record BlocksIfIdle(long number, int bytes) implements Question {}

    /** For the {@link ResultCopies.Offer} of the bucket, which says where it is stored. */
    record Whereabouts() implements Question {}

    /** For the names of ascending numbers, each after its length, up to the first that has none. */
    record NamesOf(long[] numbers) implements Question {}

    /** For the numbers of ascending keys, with {@link #ABSENT} for those that have none. */
    record NumbersOf(List<byte[]> keys) implements Question {}
  }

  private static final int BLOCK_HEADER_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

  private record Bucket(List<Block> blocks, KeyIndex index) {
    static Bucket of(Result result) {
      return new Bucket(
          result.blocks(MergeBuckets.KEYS),
          KeyIndex.in(result.blocks(MergeBuckets.INDEX).getFirst()));
    }

    /** The first block whose last number is no less, or the number of blocks. */
    int blockFrom(long number) {
      int above = Bits.firstAbove(index.numbers(), 0, blocks.size(), number);
      return above > 0 && Long.compareUnsigned(blocks.get(above - 1).last(), number) >= 0
          ? above - 1
          : above;
    }
  }

  /** Is told of a bucket before each use, and may bring it here then. */
  volatile IntConsumer provider = _ -> {};

  /** Whether this worker only waits for a round to end. */
  volatile boolean idle;

  final ResultCopies copies;

  private final StageRunner runner;
  private final Map<Result, Bucket> buckets = Collections.synchronizedMap(new WeakHashMap<>());

  DictionaryServer(StageRunner runner) {
    this.runner = runner;
    copies = new ResultCopies(runner);
  }

  byte[] answer(Request request) {
    if (request.question instanceof Question.BlocksIfIdle && !idle) {
      return new byte[0];
    }
    provider.accept(request.bucket);
    return answerFromCopy(request);
  }

  /** For a bucket that is here, whoever its holder is. */
  byte[] answerFromCopy(Request request) {
    Bucket bucket =
        buckets.computeIfAbsent(
            runner.result(request.stage, request.bucket).orElseThrow(), Bucket::of);
    try (Packer packer = new Packer()) {
      Cursor cursor = new Cursor(bucket, packer);
      return switch (request.question) {
        case Question.Blocks blocks ->
            blocksFrom(bucket.blocks, bucket.blockFrom(blocks.number), blocks);
        case Question.BlocksIfIdle(long number, int bytes) ->
            blocksFrom(
                bucket.blocks, bucket.blockFrom(number), new Question.Blocks(number, bytes, 0));
        case Question.Whereabouts() ->
            Wire.encode(ResultCopies.Offer.class, copies.offerOf(request.stage, request.bucket));
        case Question.NamesOf(long[] numbers) -> namesOf(cursor, numbers);
        case Question.NumbersOf(List<byte[]> keys) ->
            Wire.encode(long[].class, numbersOf(cursor, keys));
      };
    }
  }

  /** Takes a {@link NameBlock}. */
  @FunctionalInterface
  interface BlockVisitor {
    void visit(long first, long last, int plainBytes, ByteBuffer stored);
  }

  /** Reads the answer to {@link Question.Blocks}. */
  static void forEachBlock(ByteBuffer answer, BlockVisitor visitor) {
    while (answer.hasRemaining()) {
      long first = answer.getLong();
      long last = answer.getLong();
      int plain = answer.getInt();
      int stored = answer.getInt();
      visitor.visit(first, last, plain, answer.slice(answer.position(), stored));
      answer.position(answer.position() + stored);
    }
  }

  /** Answers from consecutive blocks, given the place of the first that is wanted. */
  static byte[] blocksFrom(List<Block> all, int start, Question.Blocks wanted) {
    int first = 0;
    int end = start;
    int bytes = 0;
    for (int turn = 0; turn <= wanted.skipped; turn++) {
      first = end;
      bytes = 0;
      while (end < all.size() && bytes < wanted.bytes) {
        bytes += BLOCK_HEADER_BYTES + all.get(end++).bytes().length();
      }
    }
    List<Block> blocks = all.subList(first, end);
    if (!blocks.isEmpty()) {
      LocalFile.readAhead(blocks.stream().map(Block::bytes).toList());
    }
    ByteBuffer answer = ByteBuffer.allocate(bytes);
    for (Block block : blocks) {
      answer
          .putLong(block.first())
          .putLong(block.last())
          .putInt((int) block.tag())
          .putInt(block.bytes().length());
      block.bytes().copyTo(answer.array(), answer.position());
      answer.position(answer.position() + block.bytes().length());
    }
    return answer.array();
  }

  private static byte[] namesOf(Cursor cursor, long[] numbers) {
    Bucket bucket = cursor.bucket;
    ByteSink answer = new ByteSink(0);
    for (long number : numbers) {
      int block = bucket.blockFrom(number);
      int index =
          block == bucket.blocks.size()
              ? -1
              : cursor.in(block).indexOf(number - bucket.blocks.get(block).first());
      if (index < 0) {
        break;
      }
      ByteString name = cursor.names.nameAt(index);
      answer.writeWithLength(name.array(), 0, name.length());
    }
    return answer.toArray();
  }

  private static long[] numbersOf(Cursor cursor, List<byte[]> keys) {
    Bucket bucket = cursor.bucket;
    SortKeys sortKeys = new SortKeys();
    long[] numbers = new long[keys.size()];
    Arrays.fill(numbers, ABSENT);
    for (int i = 0; i < numbers.length && !bucket.blocks.isEmpty(); i++) {
      int block = bucket.index.blockOf(keys.get(i));
      int index = cursor.in(block).indexOf(ByteString.of(keys.get(i)), sortKeys);
      if (index >= 0) {
        numbers[i] = bucket.blocks.get(block).first() + cursor.names.offsetAt(index);
      }
    }
    return numbers;
  }

  /** Reads a block only if it is not the last one again. */
  private static final class Cursor {
    final NameCursor names = new NameCursor();
    final Bucket bucket;
    private final Packer packer;

    private int open = -1;

    Cursor(Bucket bucket, Packer packer) {
      this.packer = packer;
      this.bucket = bucket;
    }

    NameCursor in(int index) {
      if (index != open) {
        names.open(bucket.blocks.get(index), packer);
        open = index;
      }
      return names;
    }
  }
}
