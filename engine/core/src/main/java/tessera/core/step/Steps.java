package tessera.core.step;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import tessera.protocol.Placement;
import tessera.protocol.TableInfo;

/** How the driver's task runs steps. Each call throws {@link Aborted} if the epoch ends. */
public interface Steps {
  /** A published table, if there is one, and the version that the job sees; or else 0. */
  record OpenedTable(Optional<TableInfo> table, long version) {}

  /**
   * Where a table's files go in the job's {@code --store}.
   *
   * @param prefix the start of their locations, which no other table's have
   * @param mayHoldAny false if no earlier epoch can have written one
   */
  record StorePlace(String prefix, boolean mayHoldAny) {}

  /**
   * A stretch of a load, and two bounds on how much of it earlier epochs have left done.
   *
   * @param parts the same for the same work in every epoch
   * @param keptNanos how long one thread would need to make what the workers still hold of it
   * @param keptShare the share of an interrupted attempt's work that they may still hold
   */
  record Section(List<Long> parts, long keptNanos, double keptShare) {
    /** How much was not in vain of an attempt on so many threads that lasted so long. */
    public long keptOf(long nanos, int threads) {
      return Math.min(keptNanos / threads, (long) (keptShare * (double) nanos));
    }
  }

  /** See {@link #beside}. */
  @FunctionalInterface
  interface Check {
    void run() throws IOException;
  }

  Placement placement();

  /** What a worker may have under way to one relay, or 0 if all workers exchange directly. */
  default int relayWindowBytes() {
    return 0;
  }

  default Optional<StorePlace> store() {
    return Optional.empty();
  }

  /**
   * Runs one step on every worker and returns their combined report.
   *
   * @param common what every worker is told
   * @param own what only certain workers are told, by worker; the others get an empty array
   */
  byte[] run(byte[] common, Map<Integer, byte[]> own);

  /**
   * Does some work in the driver while steps go on. The load ends only when it has, and fails if it
   * throws.
   */
  default void beside(Check work) throws IOException {
    work.run();
  }

  /**
   * Says, before a first load has read any, that the input has about so many bytes of text, and
   * that a round takes a few nanoseconds for each. The epoch may then end, and the next have fewer
   * partitions.
   */
  default void isLight(long bytes) {}

  /** Tells the user something about the input, as a {@code note} event. */
  default void note(String message) {}

  /** Tells the user why an activity will leave workers idle, so that no worker is blamed for it. */
  default void uneven(String activity, String message) {}

  /** Says what the following steps are for, in a few words for the user. */
  default void doing(String activity) {}

  /**
   * Says that owners now begin work on their partitions which is lost if those move.
   *
   * @param preparable whether a next owner's {@link InputTable#prepare} does that work
   */
  default void onOwners(boolean preparable) {}

  /**
   * Counts parts of the load that are done, or that workers were found to hold. An epoch whose
   * count is the highest so far has made progress.
   */
  default void progressed(long parts) {}

  /** Says that the steps from here on belong to this section, so that lost time can be told. */
  default void beginning(Section section) {}

  /** Says that the last step took so much longer because it first had to make its inputs. */
  default void delayed(long nanos) {}

  /**
   * The version of a published table that the job is to read. It is then kept for the job.
   *
   * @param latest whether to take the latest again, rather than the one that the first load took
   */
  default OpenedTable openTable(String name, boolean latest) {
    return new OpenedTable(Optional.empty(), 0);
  }

  /**
   * The version of a kept input that the job is to read, which is then kept for the job. Throws if
   * it does not exist, or lacks a column that the job reads.
   */
  default KeptInput openKept(String name) {
    throw new UnsupportedOperationException("only a cluster keeps inputs");
  }

  /** For a table that is made of several: the same steps, with a byte before each command. */
  default Steps tagged(byte tag) {
    return wrapping(common -> ByteBuffer.allocate(1 + common.length).put(tag).put(common).array());
  }

  /** The same steps, with each command wrapped in another. */
  default Steps wrapping(UnaryOperator<byte[]> wrapper) {
    Steps all = this;
    return new Steps() {
      @Override
      public Placement placement() {
        return all.placement();
      }

      @Override
      public int relayWindowBytes() {
        return all.relayWindowBytes();
      }

      @Override
      public byte[] run(byte[] common, Map<Integer, byte[]> own) {
        return all.run(wrapper.apply(common), own);
      }

      @Override
      public OpenedTable openTable(String name, boolean latest) {
        return all.openTable(name, latest);
      }

      @Override
      public KeptInput openKept(String name) {
        return all.openKept(name);
      }

      @Override
      public Optional<StorePlace> store() {
        return all.store();
      }

      @Override
      public void beside(Check work) throws IOException {
        all.beside(work);
      }

      @Override
      public void isLight(long bytes) {
        all.isLight(bytes);
      }

      @Override
      public void note(String message) {
        all.note(message);
      }

      @Override
      public void uneven(String activity, String message) {
        all.uneven(activity, message);
      }

      @Override
      public void doing(String activity) {
        all.doing(activity);
      }

      @Override
      public void onOwners(boolean preparable) {
        all.onOwners(preparable);
      }

      @Override
      public void progressed(long parts) {
        all.progressed(parts);
      }

      @Override
      public void delayed(long nanos) {
        all.delayed(nanos);
      }

      @Override
      public void beginning(Section section) {
        all.beginning(section);
      }
    };
  }
}
