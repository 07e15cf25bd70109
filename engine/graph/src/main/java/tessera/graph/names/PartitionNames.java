package tessera.graph.names;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.table.dense.DenseKeys;

/** The names of one partition's vertices. They are added in any order, and then only read. */
final class PartitionNames {
  /** Room for the longest name, and below the size at which G1 treats an array specially. */
  private static final int CHUNK_BYTES = 1 << 16;

  private static final long ABSENT = -1;

  private final DenseKeys vertices;
  private final List<ByteBuffer> chunks = new ArrayList<>();

  /** By vertex index: where its length and then its bytes lie, counting through all chunks. */
  private final long[] positions;

  private @Nullable String problem;

  PartitionNames(DenseKeys vertices) {
    this.vertices = vertices;
    positions = new long[vertices.count()];
    Arrays.fill(positions, ABSENT);
  }

  /** Takes the next {@code length} bytes of the buffer as a vertex's name. */
  synchronized void add(long vertex, ByteBuffer name, int length) {
    int index = vertices.indexOf(vertex);
    if (index < 0 || positions[index] != ABSENT) {
      problem =
          index < 0
              ? "changed since the job loaded it, so the job must start anew"
              : "names the vertex " + Long.toUnsignedString(vertex) + " twice";
      name.position(name.position() + length);
      return;
    }
    if (chunks.isEmpty() || chunks.getLast().remaining() < Character.BYTES + length) {
      chunks.add(ByteBuffer.allocate(CHUNK_BYTES));
    }
    ByteBuffer chunk = chunks.getLast();
    positions[index] = (chunks.size() - 1L) * CHUNK_BYTES + chunk.position();
    chunk.putChar((char) length);
    name.get(chunk.array(), chunk.position(), length);
    chunk.position(chunk.position() + length);
  }

  /** Throws unless every vertex, and nothing else, was given exactly one name. */
  synchronized void check(String location) {
    if (problem != null) {
      throw new BadInputException(location + ": " + problem);
    }
    for (int index = 0; index < positions.length; index++) {
      if (positions[index] == ABSENT) {
        throw new BadInputException(
            "%s: has no name for the vertex %s"
                .formatted(location, Long.toUnsignedString(vertices.id(index))));
      }
    }
  }

  /** A view of the name's bytes in their chunk. */
  ByteBuffer nameOf(long vertex) {
    int index = vertices.indexOf(vertex);
    if (index < 0) {
      throw new IllegalArgumentException(Long.toUnsignedString(vertex) + " is not a vertex");
    }
    return nameAt(index);
  }

  /** Looks through all names, which suits an option's value but not a file's worth. */
  OptionalLong find(ByteBuffer name) {
    for (int index = 0; index < positions.length; index++) {
      if (nameAt(index).equals(name)) {
        return OptionalLong.of(vertices.id(index));
      }
    }
    return OptionalLong.empty();
  }

  synchronized long bytes() {
    return (long) chunks.size() * CHUNK_BYTES + (long) Long.BYTES * positions.length;
  }

  private ByteBuffer nameAt(int index) {
    ByteBuffer chunk = chunks.get((int) (positions[index] / CHUNK_BYTES));
    int offset = (int) (positions[index] % CHUNK_BYTES);
    return ByteBuffer.wrap(chunk.array(), offset + Character.BYTES, chunk.getChar(offset));
  }
}
