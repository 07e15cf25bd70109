package tessera.api;

/**
 * A table of messages, which are sent to a key and never merged. Made by {@link Tables#mailbox}.
 *
 * <p>Each message arrives exactly once, at its key's partition, by the next round. Messages that do
 * not fit in memory wait in local files.
 *
 * @param width how many longs a message has besides its key
 */
public record Mailbox(int index, String name, Keys keys, int width, Lifetime lifetime)
    implements Table {
  public static final int MAX_WIDTH = 1024;

  public Mailbox {
    if (keys instanceof Keys.Dense dense) {
      keys = new Keys.Colocated(dense.input());
    }
    if (width < 1 || width > MAX_WIDTH) {
      throw new IllegalArgumentException(
          "mailbox \"%s\" needs messages of 1 to %d longs, not %d"
              .formatted(name, MAX_WIDTH, width));
    }
  }

  /** The mailbox as one kernel sees it. */
  public interface View {
    /** Sends a message of one long. */
    void send(long key, long value);

    /** Sends a message of two longs. */
    void send(long key, long first, long second);

    /** Sends a message of any width. The array may be reused at once. */
    void send(long key, long[] values);

    /** How many messages this partition holds. */
    long size();

    /** Starts to read this partition's messages. A kernel may have several readers. */
    Reader read();
  }

  /**
   * A cursor over messages, grouped by key. Keys ascend, and a key's messages ascend by their first
   * value, then their second, and so on, all as unsigned numbers. So the order never depends on who
   * sent a message, or when.
   *
   * <pre>{@code
   * while (reader.nextKey()) {
   *   while (reader.nextMessage()) {
   *     use(reader.key(), reader.get(0));
   *   }
   * }
   * }</pre>
   */
  public interface Reader {
    /** Moves to just before the first message of the next key, if there is one. */
    boolean nextKey();

    /**
     * Passes over the keys below this one, and says whether it has messages left to read. Seeking
     * ascending keys joins two mailboxes that have the same {@link Keys}.
     */
    boolean seek(long key);

    /** The key that it has moved to. */
    long key();

    /** Moves to the key's next message, if it has one. */
    boolean nextMessage();

    /** One of the values of the message that it has moved to, from 0. */
    long get(int position);
  }
}
