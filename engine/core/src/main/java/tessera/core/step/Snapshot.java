package tessera.core.step;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;

/**
 * One partition of one table as a barrier left it, pinned while later rounds run.
 *
 * <p>What is saved of it is a <em>chain</em> of segments, which restores it when applied in order
 * to an empty partition. An epoch starts with the {@link #lasting} chains that it restored, and
 * otherwise with empty ones. A snapshot drops segments from either end of the chain that the one
 * before it left, and adds one. Each is saved before the next is taken, or else the epoch ends.
 *
 * @param lasting whether the next epoch continues the chain, whose segments can then be rewritten
 * @param rewrites the position of the segment that this replaces, if it is such a rewrite. If it
 *     writes nothing, that segment is removed
 * @param dropsOldest how many of the chain's oldest segments are no longer needed; more than it has
 *     means all
 * @param dropsNewest how many of the chain's newest segments this one replaces
 * @param unpin is run once, on any thread
 */
public record Snapshot(
    int table,
    int partition,
    boolean lasting,
    Optional<Integer> rewrites,
    int dropsOldest,
    int dropsNewest,
    Content content,
    Runnable unpin) {
  /** The new segment. */
  @FunctionalInterface
  public interface Content {
    /**
     * Writes it, on a task. Writing nothing adds no segment. It is called again, and gives the same
     * bytes, if a holder fails or is slow. It may wait in {@code out}, so it holds no lock there.
     */
    void writeTo(OutputStream out) throws IOException;

    /**
     * Does ahead of time what computing {@link #writeTo} needs, so that several snapshots can do
     * theirs at once. It may be called on any task, at any time or never, and it does not wait.
     */
    default void prepare() {}
  }
}
