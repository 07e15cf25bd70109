package tessera.protocol;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A key that gets many updates, as a sample shows it.
 *
 * @param updates about how many a round, before they are combined
 */
public record HotKey(String table, String key, long updates) {
  public static final Comparator<HotKey> HOTTEST_FIRST =
      Comparator.comparingLong(HotKey::updates)
          .reversed()
          .thenComparing(HotKey::table)
          .thenComparing(HotKey::key);

  /** Adds up what was seen of each key, and keeps the hottest. */
  public static List<HotKey> hottest(Stream<HotKey> sightings, int most) {
    Map<List<String>, HotKey> byKey = new HashMap<>();
    sightings.forEach(each -> byKey.merge(List.of(each.table, each.key), each, HotKey::plus));
    return byKey.values().stream().sorted(HOTTEST_FIRST).limit(most).toList();
  }

  private HotKey plus(HotKey other) {
    return new HotKey(table, key, updates + other.updates);
  }
}
