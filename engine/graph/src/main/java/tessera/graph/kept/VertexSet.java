package tessera.graph.kept;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import tessera.core.stage.Task;
import tessera.graph.ids.Bits;
import tessera.protocol.Wire;

/** Some vertices of a kept graph, as a piece for each block of its {@link VertexOrder}. */
record VertexSet(long[] firstIds, Piece[] pieces) {
  /**
   * Those of one block. Each has a <em>place</em>, which is that of its bit or of its word.
   *
   * @param words a bit for each id from the first on; or else the ids, if that takes less room
   */
  record Piece(int block, long first, boolean isBitmap, long[] words) {
    static Piece of(int block, long first, long[] ids) {
      long span = ids.length == 0 ? 0 : ids[ids.length - 1] - first;
      if (Long.compareUnsigned(span, (long) Long.SIZE * ids.length) >= 0) {
        return new Piece(block, first, false, ids);
      }
      BitSet bits = new BitSet();
      Arrays.stream(ids).forEach(id -> bits.set((int) (id - first)));
      return new Piece(block, first, true, bits.toLongArray());
    }

    /** Those in a task's first input. */
    static List<Piece> readBy(Task task) {
      return task.read(0, 0).stream()
          .map(
              each -> {
                task.thread().checkAborted();
                return Wire.decode(Piece.class, each.bytes().read(new byte[0]));
              })
          .toList();
    }

    void addTo(Task task) {
      byte[] bytes = Wire.encode(Piece.class, this);
      task.output().add(0, bytes, 0, bytes.length);
    }

    /** Or -1 if it lacks the id. */
    int placeOf(long id) {
      if (isBitmap) {
        long word = (id - first) >>> 6;
        return word < words.length && (words[(int) word] >>> (id - first) & 1) != 0
            ? (int) (id - first)
            : -1;
      }
      int above = Bits.firstAbove(words, 0, words.length, id);
      return above > 0 && words[above - 1] == id ? above - 1 : -1;
    }

    Piece without(BitSet places) {
      IntStream all = isBitmap ? BitSet.valueOf(words).stream() : IntStream.range(0, words.length);
      return of(
          block,
          first,
          all.filter(place -> !places.get(place))
              .mapToLong(place -> isBitmap ? first + place : words[place])
              .toArray());
    }
  }

  static VertexSet of(List<Piece> all) {
    Piece[] pieces =
        all.stream().sorted(Comparator.comparingInt(Piece::block)).toArray(Piece[]::new);
    return new VertexSet(Arrays.stream(pieces).mapToLong(Piece::first).toArray(), pieces);
  }

  /** For any vertex of the graph. */
  Piece pieceOf(long id) {
    return pieces[Bits.firstAbove(firstIds, 0, firstIds.length, id) - 1];
  }

  boolean has(long id) {
    return pieceOf(id).placeOf(id) >= 0;
  }

  long bytes() {
    return Arrays.stream(pieces).mapToLong(each -> (long) Long.BYTES * each.words.length).sum();
  }
}
