package tessera.core.metadata;

import java.io.ByteArrayOutputStream;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The entries of the metadata store that hold a program's long history, in pages. */
public final class HistoryPages {
  private final Term term;
  private final String prefix;

  /** The term holds the pages that it inherited, so those are not copied here. */
  private final Map<String, Page> pages = new TreeMap<>();

  private record Page(int bytes, Supplier<byte[]> content) {}

  HistoryPages(Term term, String prefix) {
    this.term = term;
    this.prefix = prefix;
    term.inheritedUnder(prefix, byte[].class)
        .forEach(
            (key, page) ->
                pages.put(
                    key,
                    new Page(page.length, () -> term.inherited(key, byte[].class).orElseThrow())));
  }

  public String newKey() {
    return prefix + term.nextStamp();
  }

  public void put(String key, byte[] page, Term.Changes changes) {
    pages.put(key, new Page(page.length, () -> page));
    changes.put(key, byte[].class, page);
  }

  long bytes() {
    return pages.values().stream().mapToLong(Page::bytes).sum();
  }

  /** The pages, end to end. */
  public byte[] read(List<String> keys) {
    ByteArrayOutputStream value = new ByteArrayOutputStream();
    keys.forEach(
        key -> value.writeBytes(Objects.requireNonNull(pages.get(key), key).content.get()));
    return value.toByteArray();
  }

  /** Deletes all other pages. */
  public void retain(Collection<String> keys, Term.Changes changes) {
    pages.keySet().stream().filter(key -> !keys.contains(key)).forEach(changes::delete);
    pages.keySet().retainAll(keys);
  }
}
