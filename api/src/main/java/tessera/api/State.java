package tessera.api;

import java.util.function.Function;

/**
 * A value that belongs to one partition, which its kernels change in place and checkpoints save.
 * Made by {@link Tables#state}, and read with {@link Partition#get(State)}.
 *
 * <p>A kernel sees its own changes at once. After a fault the value goes back to the checkpoint
 * together with the tables, and it moves with its partition. A checkpoint encodes it whole if a
 * kernel has asked for it since the last one, so ask in every kernel that changes it, and do not
 * keep it in a {@link Derived} value. Its encoding may take up to 2 GiB.
 *
 * @param initial makes the value when a partition first asks for it
 */
public record State<T>(int index, String name, Codec<T> codec, Function<Partition, T> initial)
    implements Table {
  /** As a table, it has the number of each partition as that partition's only key. */
  @Override
  public Keys keys() {
    return (Partitioner) Math::floorMod;
  }

  @Override
  public Lifetime lifetime() {
    return Lifetime.JOB;
  }
}
