package tessera.core.table;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import tessera.api.Codec;
import tessera.api.KeyHash;
import tessera.api.ObjectTable;
import tessera.api.Partitioner;
import tessera.core.table.log.ObjectPartition;
import tessera.core.table.log.TableCodecs;
import tessera.protocol.Placement;
import tessera.protocol.encoding.Bytes;

/**
 * A table of any keys and values. A message is a partition and then writes, as a {@link
 * tessera.core.table.log.WriteBuffer} holds them. A read request is a list of entries: a partition,
 * the lengths of a key and of an offset, and those.
 */
public final class EncodedTable<K, V> extends OwnedTable<ObjectPartition<K, V>> {
  public static final int ENTRY_HEADER_BYTES = 3 * Integer.BYTES;

  /** An answer must fit in one frame, and the asker cannot know how large the values are. */
  public static final int FULL_ANSWER_BYTES = 1 << 20;

  /** At least a full answer, so that nothing follows a value that is cut short. */
  private static final int MAX_CHUNK_BYTES = 8 << 20;

  private final ObjectTable<K, V> declared;
  private final boolean placedByEncoding;

  EncodedTable(ObjectTable<K, V> table, Partitioner partitioner, Placement placement, int worker) {
    super(table, partitioner, placement, worker, _ -> new ObjectPartition<>(table));
    declared = table;
    placedByEncoding =
        table.placement() instanceof KeyHash<K>(Codec<K> codec)
            && codec.equals(table.keyCodec())
            && !overridesHash(codec);
  }

  private static boolean overridesHash(Codec<?> codec) {
    try {
      return codec.getClass().getMethod("hash", Object.class).getDeclaringClass() != Codec.class;
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(e);
    }
  }

  public ObjectTable<K, V> declared() {
    return declared;
  }

  /** The partition of an encoded key. */
  public int partitionOfKey(byte[] key, int at, int length) {
    return partitionOf(
        placedByEncoding
            ? KeyHash.of(key, at, length)
            : declared.placement().applyAsLong(TableCodecs.readKey(declared, key, at, length)));
  }

  public static void writeEntry(ByteBuffer out, int partition, byte[] key, byte[] value) {
    out.putInt(partition).putInt(key.length).putInt(value.length).put(key).put(value);
  }

  @Override
  public void receive(ShuffleMessages.Kind kind, ByteBuffer message) {
    int index = ShuffleMessages.readBelow(message, Integer.MAX_VALUE);
    int length = message.remaining();
    int start = ShuffleMessages.skip(message, length);
    partition(index).receive(message.array(), start, length);
  }

  /**
   * For each key, the answer has one more than its value's length and the value, or 0. Once it is
   * full it leaves out the remaining keys, which must be asked for again. It may also end inside a
   * long value, whose rest is asked for with an offset in the place of the entry's value.
   */
  @Override
  public byte[] answer(ByteBuffer question) {
    ByteArrayOutputStream answer = new ByteArrayOutputStream();
    byte[] length = new byte[Integer.BYTES];
    readEntries(
        question,
        (partition, keyAt, keyLength, offsetLength) -> {
          if (answer.size() >= FULL_ANSWER_BYTES) {
            return;
          }
          ByteBuffer value = partition.getEncoded(question.array(), keyAt, keyLength);
          Bytes.putInt(length, 0, value == null ? 0 : value.remaining() + 1);
          answer.writeBytes(length);
          if (value != null) {
            if (offsetLength == Integer.BYTES) {
              ShuffleMessages.skip(
                  value, Integer.toUnsignedLong(Bytes.getInt(question.array(), keyAt + keyLength)));
            }
            answer.write(
                value.array(), value.position(), Math.min(value.remaining(), MAX_CHUNK_BYTES));
          }
        });
    return answer.toByteArray();
  }

  private interface EntryReader<P> {
    void read(P partition, int keyAt, int keyLength, int valueLength);
  }

  private void readEntries(ByteBuffer in, EntryReader<ObjectPartition<K, V>> reader) {
    while (in.hasRemaining()) {
      ObjectPartition<K, V> partition = partition(ShuffleMessages.readBelow(in, Integer.MAX_VALUE));
      int keyLength = ShuffleMessages.readBelow(in, Integer.MAX_VALUE);
      int valueLength = ShuffleMessages.readBelow(in, Integer.MAX_VALUE);
      reader.read(
          partition,
          ShuffleMessages.skip(in, (long) keyLength + valueLength),
          keyLength,
          valueLength);
    }
  }
}
