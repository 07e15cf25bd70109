package tessera.graph.kept;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import tessera.api.Column;
import tessera.core.kernel.kept.Keeper;
import tessera.core.kernel.kept.KeptReader;
import tessera.core.step.KeptInput;
import tessera.core.step.TaskThread;
import tessera.core.table.dense.DenseKeys;
import tessera.graph.rows.Extent;
import tessera.protocol.Wire;

/**
 * Writes and reads one partition's values of a column. A part has 8 bytes for each of its vertices,
 * little-endian: an integer, a double's encoding, or the id under which a vertex was saved.
 */
final class ColumnParts {
  /**
   * {@code first} is the id of its first vertex in the job that wrote it, by which the parts are
   * ordered.
   */
  private record Summary(long first) {}

  private ColumnParts() {}

  static String nameOf(Column.Type type) {
    return type.name().toLowerCase(Locale.ROOT);
  }

  static Column.Type typeOf(String name) {
    return Column.Type.valueOf(name.toUpperCase(Locale.ROOT));
  }

  /**
   * Returns the part's summary.
   *
   * @param lasting whether the values stay in memory anyway, so that they need no copy until the
   *     file is written
   */
  static byte[] write(long[] values, boolean lasting, DenseKeys vertices, Keeper.Segments part)
      throws IOException {
    int perSegment = part.maxBytes() / Long.BYTES;
    for (long at = 0; at < values.length; at += perSegment) {
      LongBuffer some =
          LongBuffer.wrap(values, (int) at, (int) Math.min(perSegment, values.length - at));
      if (lasting) {
        part.add(out -> encode(some.duplicate(), out));
      } else {
        encode(some, part);
      }
    }
    return Wire.encode(Summary.class, new Summary(values.length == 0 ? 0 : vertices.id(0)));
  }

  /**
   * The same for a job on a subgraph. The part has a value for each of the kept graph's vertices in
   * the partition's range of ids.
   *
   * @param valuesOf gives those of some ids of this job
   */
  static byte[] writeAll(
      KeptGraphTable.Attached graph,
      int partition,
      Values valuesOf,
      TaskThread thread,
      Keeper.Segments part)
      throws IOException {
    VertexOrder order = graph.source().order;
    LongUnaryOperator idOf = graph.renumbering.orElse(LongUnaryOperator.identity());
    OptionalLong first = OptionalLong.empty();
    for (Extent range : graph.idsOf(partition).stream().toList()) {
      for (VertexOrder.Placed block : blocksIn(order, idOf, range.first(), range.last())) {
        thread.checkAborted();
        long[] ids =
            Arrays.stream(order.idsOf(block))
                .map(idOf)
                .filter(
                    id ->
                        Long.compareUnsigned(id - range.first(), range.last() - range.first()) <= 0)
                .toArray();
        first = first.isPresent() ? first : Arrays.stream(ids).findFirst();
        encode(LongBuffer.wrap(valuesOf.of(ids)), part);
      }
    }
    return Wire.encode(Summary.class, new Summary(first.orElse(0)));
  }

  @FunctionalInterface
  interface Values {
    long[] of(long[] ids) throws IOException;
  }

  /** Those that may have vertices whose ids in this job lie in a range. */
  private static List<VertexOrder.Placed> blocksIn(
      VertexOrder order, LongUnaryOperator idOf, long first, long last) {
    return order.blocks.stream()
        .filter(
            each ->
                Long.compareUnsigned(idOf.applyAsLong(each.block().last()), first) >= 0
                    && Long.compareUnsigned(idOf.applyAsLong(each.block().first()), last) <= 0)
        .toList();
  }

  private static void encode(LongBuffer values, OutputStream out) throws IOException {
    ByteBuffer bytes =
        ByteBuffer.allocate(Long.BYTES * Math.min(values.remaining(), 1 << 13))
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int at = values.position(), count; at < values.limit(); at += count) {
      count = Math.min(values.limit() - at, bytes.capacity() / Long.BYTES);
      bytes.asLongBuffer().put(values.slice(at, count));
      out.write(bytes.array(), 0, count * Long.BYTES);
    }
  }

  /**
   * The values of a partition's vertices. One that the kept graph lacks has 0, or in a column of
   * vertices itself.
   */
  static long[] read(KeptGraphTable.Attached graph, String column, int partition, TaskThread thread)
      throws IOException {
    KeptGraph kept = graph.source();
    DenseKeys vertices = graph.verticesOf(partition);
    LongUnaryOperator idOf = graph.renumbering.orElse(LongUnaryOperator.identity());
    long[] values = new long[vertices.count()];
    BitSet found = new BitSet(values.length);
    List<VertexOrder.Placed> blocks =
        values.length == 0
            ? List.of()
            : blocksIn(kept.order, idOf, vertices.id(0), vertices.id(values.length - 1));
    var in =
        new DataInputStream(
            open(
                kept,
                column,
                blocks.isEmpty() ? kept.order.count() : blocks.getFirst().position()));
    for (VertexOrder.Placed block : blocks) {
      thread.checkAborted();
      long[] ids = kept.order.idsOf(block);
      Arrays.setAll(ids, at -> idOf.applyAsLong(ids[at]));
      int[] indexes = new int[ids.length];
      vertices.indexesOf(ids, ids.length, indexes);
      ByteBuffer bytes =
          ByteBuffer.allocate(ids.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      in.readFully(bytes.array());
      for (int at = 0; at < ids.length; at++) {
        if (indexes[at] >= 0) {
          values[indexes[at]] = bytes.getLong(at * Long.BYTES);
          found.set(indexes[at]);
        }
      }
    }
    if (typeOf(kept.piece(column).type()) == Column.Type.ID) {
      if (kept.hasNames()) {
        // A vertex that changes have dropped has lost its name, and its number means nothing now.
        found.andNot(kept.order.missing(values));
      }
      LongUnaryOperator renumbered =
          graph.renumbering.isPresent()
              ? tabulate(idOf, found.stream().mapToLong(index -> values[index]).toArray())
              : idOf;
      Arrays.setAll(
          values,
          index -> found.get(index) ? renumbered.applyAsLong(values[index]) : vertices.id(index));
    }
    return values;
  }

  /** Asks a renumbering for the numbers in order, since it may be on a disk. */
  private static LongUnaryOperator tabulate(LongUnaryOperator idOf, long[] numbers) {
    Arrays.sort(numbers);
    long[] ids = Arrays.stream(numbers).map(idOf).toArray();
    return number -> ids[Arrays.binarySearch(numbers, number)];
  }

  /** A column's bytes, from the value at a position on. */
  static InputStream open(KeptGraph kept, String column, long position) {
    List<Supplier<InputStream>> streams = new ArrayList<>();
    long start = 0;
    for (KeptInput.Part part : partsInOrder(kept, column)) {
      long skipped = Math.max(0, position * Long.BYTES - start);
      streams.add(() -> kept.source.open(part, skipped));
      start += part.bytes();
    }
    return KeptReader.oneAfterAnother(streams);
  }

  /** Where the value at a position is. */
  static KeptRanges.Range rangeOf(KeptGraph kept, String column, long position) {
    long offset = position * Long.BYTES;
    for (KeptInput.Part part : partsInOrder(kept, column)) {
      if (offset < part.bytes()) {
        return new KeptRanges.Range(part, offset, Long.BYTES);
      }
      offset -= part.bytes();
    }
    throw new IndexOutOfBoundsException(position);
  }

  private static List<KeptInput.Part> partsInOrder(KeptGraph kept, String column) {
    List<KeptInput.Part> parts =
        kept.partsOf(column).stream()
            .map(part -> Map.entry(Wire.decode(Summary.class, part.summary()).first, part))
            .sorted(Map.Entry.comparingByKey(Long::compareUnsigned))
            .map(Map.Entry::getValue)
            .toList();
    if (parts.stream().mapToLong(KeptInput.Part::bytes).sum() != kept.order.count() * Long.BYTES) {
      throw new IllegalStateException(
          "the column " + column + " does not have a value for each vertex");
    }
    return parts;
  }
}
