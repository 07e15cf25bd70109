package tessera.graph.kept;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.core.step.KeptInput;
import tessera.core.table.dense.DenseKeys;
import tessera.graph.ids.Bits;
import tessera.internal.ByteSink;
import tessera.internal.Varints;

/**
 * The ids under which a kept graph's vertices were saved, in order. A vertex's <em>position</em>
 * among them is where columns have its value. They are stored in blocks of runs of consecutive ids:
 * for each run, as varints, its distance from the one before and its length. A block that is one
 * run has no bytes.
 */
final class VertexOrder {
  /** What is recorded of a block. */
  record Block(long first, long last, int count, int bytes) {}

  /** A block, the position of its first vertex, and where it lies. */
  record Placed(Block block, long position, KeptInput.Part part, long offset) {}

  final List<Placed> blocks = new ArrayList<>();
  private final KeptGraph.Source source;
  private final long[] firstIds;
  private final long[] positions;

  VertexOrder(
      List<KeptInput.Part> parts, List<KeptGraph.Summary> summaries, KeptGraph.Source source) {
    this.source = source;
    List<Placed> all = new ArrayList<>();
    for (int part = 0; part < parts.size(); part++) {
      long offset = summaries.get(part).files().namesEnd();
      for (Block block : summaries.get(part).ids()) {
        all.add(new Placed(block, 0, parts.get(part), offset));
        offset += block.bytes;
      }
    }
    all.sort((one, other) -> Long.compareUnsigned(one.block.first, other.block.first));
    for (Placed each : all) {
      blocks.add(new Placed(each.block, count(), each.part, each.offset));
    }
    firstIds = blocks.stream().mapToLong(each -> each.block.first).toArray();
    positions = blocks.stream().mapToLong(Placed::position).toArray();
  }

  /** Writes a partition's ids, in blocks of at most so many. */
  static List<Block> write(DenseKeys vertices, int perBlock, OutputStream out) throws IOException {
    List<Block> blocks = new ArrayList<>();
    ByteSink runs = new ByteSink(0);
    for (int from = 0, to; from < vertices.count(); from = to) {
      to = from + Math.min(perBlock, vertices.count() - from);
      long end = vertices.id(from);
      boolean consecutive = vertices.id(to - 1) - end == to - 1L - from;
      for (int at = from; at < to && !consecutive; ) {
        long start = vertices.id(at++);
        runs.writeVarint(start - end);
        for (end = start + 1; at < to && vertices.id(at) == end; end++) {
          at++;
        }
        runs.writeVarint(end - start);
      }
      blocks.add(new Block(vertices.id(from), vertices.id(to - 1), to - from, runs.length()));
      out.write(runs.array(), 0, runs.length());
      runs.clear();
    }
    return blocks;
  }

  long count() {
    return blocks.isEmpty() ? 0 : blocks.getLast().position + blocks.getLast().block.count;
  }

  long[] idsOf(Placed placed) throws IOException {
    Block block = placed.block;
    long[] ids = new long[block.count];
    if (!hasGaps(block)) {
      Arrays.setAll(ids, index -> block.first + index);
      return ids;
    }
    ByteBuffer runs =
        ByteBuffer.wrap(source.open(placed.part, placed.offset).readNBytes(block.bytes));
    long id = block.first;
    for (int at = 0; at < ids.length; ) {
      id += Varints.read(runs);
      for (long length = Varints.read(runs); length > 0; length--) {
        ids[at++] = id++;
      }
    }
    return ids;
  }

  /** The position of an id, if it is in a block whose stored bytes these are. */
  static OptionalLong positionOf(long id, Placed placed, byte[] stored) {
    ByteBuffer runs = ByteBuffer.wrap(stored);
    long start = placed.block.first;
    for (long before = 0; before < placed.block.count; ) {
      start += runs.hasRemaining() ? Varints.read(runs) : 0;
      long length = runs.hasRemaining() ? Varints.read(runs) : placed.block.count;
      if (Long.compareUnsigned(id - start, length) < 0) {
        return OptionalLong.of(placed.position + before + id - start);
      }
      start += length;
      before += length;
    }
    return OptionalLong.empty();
  }

  /** Replaces each position by its vertex's id. */
  void toIds(long[] values) throws IOException {
    forEachBlock(
        values,
        positions,
        (block, ids, index) -> {
          int within = (int) (values[index] - block.position);
          values[index] = ids.length == 0 ? block.block.first + within : ids[within];
        });
  }

  long[] positionsOf(long[] values) throws IOException {
    long[] found = new long[values.length];
    forEachBlock(
        values,
        firstIds,
        (block, ids, index) ->
            found[index] =
                block.position
                    + (ids.length == 0
                        ? values[index] - block.block.first
                        : Bits.firstAbove(ids, 0, ids.length, values[index]) - 1));
    return found;
  }

  /** Which of these ids are no vertex. */
  BitSet missing(long[] values) throws IOException {
    BitSet missing = new BitSet();
    forEachBlock(
        values,
        firstIds,
        (placed, ids, index) -> {
          long id = values[index];
          missing.set(
              index,
              Long.compareUnsigned(id - placed.block.first, placed.block.last - placed.block.first)
                      > 0
                  || (ids.length > 0 && ids[Bits.firstAbove(ids, 0, ids.length, id) - 1] != id));
        });
    return missing;
  }

  @FunctionalInterface
  private interface Visitor {
    /** The ids are empty if the block has no gaps. */
    void visit(Placed block, long[] ids, int index);
  }

  /** Visits each value with the block that it falls in, and reads each block at most once. */
  private void forEachBlock(long[] values, long[] starts, Visitor visitor) throws IOException {
    long[] consecutive = {};
    Map<Integer, IntStream.Builder> withGaps = new TreeMap<>();
    for (int index = 0; index < values.length; index++) {
      int block = Math.max(0, Bits.firstAbove(starts, 0, starts.length, values[index]) - 1);
      if (hasGaps(blocks.get(block).block)) {
        withGaps.computeIfAbsent(block, _ -> IntStream.builder()).add(index);
      } else {
        visitor.visit(blocks.get(block), consecutive, index);
      }
    }
    for (var each : withGaps.entrySet()) {
      Placed block = blocks.get(each.getKey());
      long[] ids = idsOf(block);
      each.getValue().build().forEach(index -> visitor.visit(block, ids, index));
    }
  }

  private static boolean hasGaps(Block block) {
    return block.last - block.first != block.count - 1;
  }
}
