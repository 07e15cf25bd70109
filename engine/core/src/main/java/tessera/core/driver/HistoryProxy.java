package tessera.core.driver;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import tessera.core.driver.program.History;
import tessera.core.driver.program.History.Entry;
import tessera.protocol.Wire;

/**
 * The driver's end of the {@link History} that the leader holds. It reads the recorded entries a
 * few at a time, and keeps new ones only until the next barrier. So a replay needs no more memory
 * than the rounds did. Used on the program's task.
 */
final class HistoryProxy {
  private final LeaderProxy leader;
  private final Queue<byte[]> fetched = new ArrayDeque<>();
  private int unreplayed;

  // The program's history so far is so many of the leader's entries, and then these.
  private int kept;
  private final List<Entry> added = new ArrayList<>();

  HistoryProxy(LeaderProxy leader, int recordedEntries) {
    this.leader = leader;
    unreplayed = recordedEntries;
  }

  /** Once this is false, rounds are real. */
  boolean isReplaying() {
    return unreplayed > 0;
  }

  /** Takes up the next recorded entry. */
  Entry replay() {
    if (fetched.isEmpty()) {
      var read = (DriverMessage.HistoryRead) leader.ask(new DriverMessage.ReadHistory());
      fetched.addAll(read.entries());
    }
    unreplayed--;
    kept++;
    return Wire.decode(Entry.class, fetched.remove());
  }

  int size() {
    return kept + added.size();
  }

  void add(Entry entry) {
    added.add(entry);
  }

  /** Drops all but the oldest entries. */
  void truncate(int size) {
    kept = Math.min(kept, size);
    added.subList(size - kept, added.size()).clear();
  }

  /** What the leader must be told to bring its history up to date. */
  History.Delta takeDelta() {
    var delta =
        new History.Delta(
            kept, added.stream().map(each -> Wire.encode(Entry.class, each)).toList());
    kept = size();
    added.clear();
    return delta;
  }
}
