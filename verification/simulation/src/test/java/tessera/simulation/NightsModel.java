package tessera.simulation;

import static tessera.protocol.KeptInfo.BASE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the manual says of one table that keeps all its versions, and one graph. Everything is known
 * by the night on which its job was submitted, and 0 stands for nothing.
 */
final class NightsModel {
  enum Kind {
    PUBLISH,
    BACKFILL,
    IMPORT,
    CHANGE,
    COLUMNS,
    OTHER_COLUMNS;

    boolean publishes() {
      return this == PUBLISH || this == BACKFILL;
    }

    boolean readsGraph() {
      return !publishes() && this != IMPORT;
    }

    List<String> columns() {
      return this == COLUMNS ? List.of("a", "a2") : List.of("a2", "a22");
    }
  }

  /** A job, with what was live when it was submitted. */
  record Night(long number, Kind kind, long table, Map<String, Long> pieces) {}

  final Set<Long> versions = new TreeSet<>();

  /** Who saved each piece last, and who computed each column. */
  final Map<String, Long> pieces = new TreeMap<>();

  final Map<String, Long> values = new TreeMap<>();

  private final List<Long> stack = new ArrayList<>();
  private long newestEverLive;
  private long nights;

  long live() {
    return stack.isEmpty() ? 0 : stack.getLast();
  }

  Night submit(Kind kind) {
    return new Night(++nights, kind, live(), Map.copyOf(pieces));
  }

  boolean mayRetry(Night night) {
    return switch (night.kind) {
      case PUBLISH -> newestEverLive < night.number;
      case BACKFILL -> true;
      case IMPORT -> pieces.values().stream().allMatch(author -> author < night.number);
      case CHANGE -> hasSameBase(night) && night.pieces.entrySet().containsAll(pieces.entrySet());
      case COLUMNS, OTHER_COLUMNS ->
          hasSameBase(night)
              && night.kind.columns().stream().allMatch(column -> authorOf(column) < night.number);
    };
  }

  /** Whether {@code --attach} succeeds for a job that is done. */
  boolean isCurrent(Night night) {
    return switch (night.kind) {
      case PUBLISH -> live() == night.number;
      case BACKFILL ->
          versions.contains(night.number) && (live() == night.table || live() == night.number);
      case IMPORT, CHANGE -> authorOf(BASE) == night.number;
      case COLUMNS, OTHER_COLUMNS ->
          hasSameBase(night)
              && night.kind.columns().stream().allMatch(column -> authorOf(column) == night.number);
    };
  }

  void commit(Night night) {
    switch (night.kind) {
      case PUBLISH, BACKFILL -> {
        versions.add(night.number);
        if (night.kind == Kind.PUBLISH || stack.isEmpty()) {
          promote(night.number);
        }
      }
      case IMPORT -> {
        dropPiece(BASE);
        pieces.put(BASE, night.number);
      }
      case CHANGE -> pieces.replaceAll((_, _) -> night.number);
      case COLUMNS, OTHER_COLUMNS -> {
        night.kind.columns().forEach(column -> pieces.put(column, night.number));
        night.kind.columns().forEach(column -> values.put(column, night.number));
      }
    }
  }

  void promote(long night) {
    if (stack.contains(night)) {
      stack.subList(stack.indexOf(night), stack.size()).clear();
    }
    stack.add(night);
    newestEverLive = Math.max(newestEverLive, night);
  }

  void rollBack() {
    if (stack.size() > 1) {
      stack.removeLast();
    }
  }

  void dropTable() {
    versions.clear();
    stack.clear();
    newestEverLive = 0;
  }

  void dropPiece(String piece) {
    pieces.keySet().removeIf(each -> piece.equals(BASE) || each.equals(piece));
    values.keySet().retainAll(pieces.keySet());
  }

  private long authorOf(String piece) {
    return pieces.getOrDefault(piece, 0L);
  }

  private boolean hasSameBase(Night night) {
    return Objects.equals(night.pieces.get(BASE), pieces.get(BASE));
  }
}
