package tessera.core.table;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntConsumer;
import tessera.api.Codec;
import tessera.api.KeyHash;
import tessera.api.ObjectTable;
import tessera.api.Partitioner;
import tessera.core.table.log.KeyBatch;
import tessera.core.table.log.ObjectPartition;
import tessera.core.table.log.TableCodecs;
import tessera.internal.ByteSink;
import tessera.protocol.Placement;
import tessera.protocol.WireException;

/**
 * A table of any keys and values. A message is a partition and then writes, as a {@link
 * tessera.core.table.log.WriteBuffer} holds them. A read request is a list of runs: a partition, an
 * offset in the values, a count, and that many keys, each after its length.
 */
public final class EncodedTable<K, V> extends OwnedTable<ObjectPartition<K, V>> {
  public static final int RUN_HEADER_BYTES = 3 * Integer.BYTES;

  /** An answer must fit in one frame, and the asker cannot know how large the values are. */
  public static final int FULL_ANSWER_BYTES = 1 << 20;

  /** At least a full answer, so that nothing follows a value that is cut short. */
  private static final int MAX_CHUNK_BYTES = 8 << 20;

  private final ObjectTable<K, V> declared;
  private final boolean placedByEncoding;

  EncodedTable(
      ObjectTable<K, V> table,
      Partitioner partitioner,
      Placement placement,
      int worker,
      KeptTables kept) {
    long share = heapShare(placement, worker);
    super(
        table,
        partitioner,
        placement,
        worker,
        partition ->
            kept.take(
                table.index(),
                partition,
                _ -> true,
                () -> new ObjectPartition<>(table, share, kept.memory(), kept.code())));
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

  /** The same for many keys. */
  public int[] partitionsOf(KeyBatch keys) {
    int[] partitions = new int[keys.size()];
    if (placedByEncoding) {
      long[] hashes = keys.placementHashes();
      for (int i = 0; i < partitions.length; i++) {
        partitions[i] = partitionOf(hashes[i]);
      }
    } else {
      Arrays.setAll(partitions, i -> partitionOfKey(keys.bytes(), keys.start(i), keys.length(i)));
    }
    return partitions;
  }

  @Override
  void forEachPlace(int partition, IntConsumer visitor) {
    partition(partition)
        .forEachKey((bytes, at, length) -> visitor.accept(partitionOfKey(bytes, at, length)));
  }

  @Override
  public void receive(ShuffleMessages.Kind kind, ByteBuffer message) {
    int index = ShuffleMessages.readCount(message);
    int length = message.remaining();
    int start = ShuffleMessages.skip(message, length);
    partition(index).receive(message.array(), start, length);
  }

  /**
   * For each key, the answer has one more than its value's length and the value, or 0. Once it is
   * full it leaves out the remaining keys, which must be asked for again. It may also end inside a
   * long value, whose rest is asked for with an offset.
   */
  @Override
  public byte[] answer(ByteBuffer question) {
    ByteSink answer = new ByteSink(question.remaining() / 2);
    KeyBatch keys = new KeyBatch(1);
    keys.setBytes(question.array());
    while (question.hasRemaining() && answer.length() < FULL_ANSWER_BYTES) {
      ObjectPartition<K, V> partition = partition(ShuffleMessages.readCount(question));
      int offset = ShuffleMessages.readCount(question);
      keys.clear();
      for (int left = ShuffleMessages.readCount(question); left > 0; left--) {
        int keyLength = ShuffleMessages.readCount(question);
        keys.add(ShuffleMessages.skip(question, keyLength), keyLength);
      }
      partition.getAll(
          keys,
          (_, value, at, length) -> {
            if (offset > length) {
              throw new WireException("a read starts after the end of its value");
            }
            if (answer.length() < FULL_ANSWER_BYTES) {
              answer.writeInt(Integer.reverseBytes(value == null ? 0 : length + 1));
              if (value != null) {
                answer.write(value, at + offset, Math.min(length - offset, MAX_CHUNK_BYTES));
              }
            }
          });
    }
    return answer.toArray();
  }
}
