package tessera.core.step;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import tessera.protocol.HotKey;

/** One worker's share of a job's changing tables, for one epoch. It starts empty. */
public interface TableState {
  /**
   * Applies the next segment of a chain, whose checksum was good. Called on tasks before the first
   * round, on several at once but in order for each partition.
   */
  void restore(int table, int partition, InputStream segment) throws IOException;

  /**
   * This worker's part in a round, whose {@link Step#finish} makes the pending version the frozen
   * one. Called on a task, after the previous step has finished on every worker.
   */
  Step round(byte[] common, byte[] own);

  /**
   * Answers another worker's {@link TaskThread#ask} from the frozen version. Called on several
   * tasks at once: perhaps before this worker has begun the asker's round, never after it has
   * finished it.
   */
  byte[] answer(byte[] request);

  /**
   * Pins the frozen version of every partition. Called on a task between rounds, and holds up the
   * next one; other workers may already be sending remote reads.
   */
  List<Snapshot> snapshot();

  /**
   * Pins a replacement for one segment of a lasting chain, counted from the oldest. Called just
   * before {@link #snapshot}, and saved with it or not at all.
   */
  Snapshot rewrite(int table, int partition, int position);

  /** The bytes that each table holds here, roughly, by name. Callable from any thread. */
  Map<String, Long> bytes();

  /** The keys that this worker's kernels have lately updated most. Callable from any thread. */
  List<HotKey> hotKeys();
}
