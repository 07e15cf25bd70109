package tessera.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * An aggregate that keeps the k greatest of a round's values. Made by {@link Tables#topK}.
 *
 * @param aggregate holds them, the greatest first
 */
public record TopK<T>(Aggregate<List<T>> aggregate) {
  static <T> TopK<T> declare(
      Tables tables, String name, int k, Codec<T> codec, Comparator<? super T> order) {
    if (k < 1) {
      throw new IllegalArgumentException(name + " must keep at least 1 value, not " + k);
    }
    Comparator<T> greatestFirst =
        Collections.<T>reverseOrder(order::compare)
            .thenComparing(codec::encode, Arrays::compareUnsigned);
    return new TopK<>(
        tables.aggregate(
            name, Codec.listOf(codec), (kept, more) -> merge(kept, more, k, greatestFirst)));
  }

  private static <T> List<T> merge(List<T> kept, List<T> more, int k, Comparator<T> order) {
    List<T> merged = kept instanceof ArrayList ? kept : new ArrayList<>(kept);
    for (T value : more) {
      if (merged.size() == k) {
        if (order.compare(value, merged.get(k - 1)) >= 0) {
          break;
        }
        merged.remove(k - 1);
      }
      int found = Collections.binarySearch(merged, value, order);
      merged.add(found < 0 ? ~found : found, value);
    }
    return merged;
  }
}
