package tessera.core.table.mail;

import java.util.Arrays;

/**
 * A form of messages that sorts in the same order and takes fewer longs: adjacent columns share a
 * long as far as their bounds allow. Two ids of under 32 bits sort as one number.
 */
final class SortKey {
  /** A column's place in the key is so many bits above the lowest of one of its longs. */
  private record Field(long least, int shift, long mask, int word, int place) {}

  /** How many longs a key has. */
  final int longs;

  private final Field[] fields;

  SortKey(ColumnBounds bounds, int stride) {
    fields = new Field[stride];
    int word = 0;
    for (int column = 0, room = Long.SIZE; column < stride; column++) {
      int bits = bounds.bits(column);
      if (bits > room) {
        word++;
        room = Long.SIZE;
      }
      room -= bits;
      fields[column] =
          new Field(
              bounds.least(column),
              bounds.shift(column),
              bits == 0 ? 0 : -1L >>> -bits,
              word,
              room);
    }
    longs = word + 1;
  }

  /** Unpacks runs as keys, of which at least so many leading bits are right. */
  RunPacking.Unpacker unpacker(int bits) {
    return (in, start, keys) -> {
      int count = RunPacking.count(in, start);
      Arrays.fill(keys, 0, count * longs, 0);
      int at = RunPacking.firstColumn(start);
      for (Field field : fields) {
        var column = new RunPacking.Values(in, at, count);
        if (field.mask != 0
            && Long.SIZE * (field.word + 1) - field.place - Long.bitCount(field.mask) < bits) {
          encode(column, field, keys, count);
        }
        at = column.end;
      }
      return at;
    };
  }

  /** The messages of the keys in an array, and then of those in some batches. */
  MessageBatches messagesOf(long[] first, MessageBatches rest) {
    return new MessageBatches() {
      private final long[] messages = new long[RunPacking.maxLongs(fields.length)];
      private long[] keys = first;
      private int end = first.length;
      private int at;

      @Override
      public int next() {
        if (at == end) {
          end = rest.next();
          keys = rest.messages();
          at = 0;
        }
        int count = Math.min((end - at) / longs, messages.length / fields.length);
        for (int column = 0; column < fields.length; column++) {
          decode(keys, at, column, messages, count * fields.length);
        }
        at += count * longs;
        return count * fields.length;
      }

      @Override
      public long[] messages() {
        return messages;
      }
    };
  }

  private void encode(RunPacking.Values column, Field field, long[] keys, int count) {
    for (int i = 0; i < count; i++) {
      keys[i * longs + field.word] |=
          ((column.get(i) - field.least) >>> field.shift) << field.place;
    }
  }

  private void decode(long[] keys, int start, int column, long[] messages, int length) {
    Field field = fields[column];
    for (int to = column, from = start + field.word;
        to < length;
        to += fields.length, from += longs) {
      messages[to] = field.least + (((keys[from] >>> field.place) & field.mask) << field.shift);
    }
  }
}
