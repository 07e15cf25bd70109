package tessera.graph.names;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.api.ByteSlice;
import tessera.formats.urls.NormalUrls;
import tessera.graph.input.NameForm;
import tessera.graph.saved.GraphManifest;
import tessera.graph.saved.PageWriter.Page;
import tessera.internal.Varints;
import tessera.internal.Wtf8;

/** Looks single names up in the pages of {@link SavedNames}, without a dictionary. */
public final class NamePages {
  private final SavedNames names;

  /** The names of the parts that a manifest lists. */
  public NamePages(GraphManifest manifest) {
    names = SavedNames.of(manifest);
  }

  /** False if the ids are numbers, even if a list gives those names. */
  public boolean areIds() {
    return !names.blocks().isEmpty() && !names.numbered();
  }

  public byte[] firstKey() {
    return names.blocks().getFirst().firstKey();
  }

  /** The keys to try in turn for a name as a user spells it. */
  public List<byte[]> keysOf(String name) {
    byte[] text = Wtf8.encode(name);
    ByteSlice spelt = new ByteSlice().set(text, 0, text.length);
    if (names.form() == NameForm.NORMAL) {
      NormalUrls.normalize(spelt);
    }
    byte[] own = Arrays.copyOfRange(spelt.array(), spelt.offset(), spelt.offset() + spelt.length());
    return Stream.concat(Stream.of(own), names.form().otherSpellingOf(own).stream())
        .map(each -> new SortKeys().toKey(ByteString.of(each)).toArray())
        .toList();
  }

  public static OptionalLong numberOf(byte[] key, Page page, byte[] content) {
    ByteString wanted = ByteString.of(key);
    LongStream.Builder found = LongStream.builder();
    forEach(
        page,
        content,
        (number, each) -> {
          if (each.compareTo(wanted) == 0) {
            found.add(number);
          }
        });
    return found.build().findFirst();
  }

  /** Adds the names that a page has for any of these numbers. */
  public static void spell(Set<Long> numbers, Page page, byte[] content, Map<Long, String> into) {
    SortKeys keys = new SortKeys();
    forEach(
        page,
        content,
        (number, key) -> {
          if (numbers.contains(number)) {
            into.put(number, keys.toName(key).text());
          }
        });
  }

  @FunctionalInterface
  private interface Visitor {
    void visit(long number, ByteString key);
  }

  /** The first entry is coded against the page before, so the index gives its number and key. */
  private static void forEach(Page page, byte[] content, Visitor visitor) {
    ByteString key = ByteString.of(page.firstKey());
    long number = page.firstId();
    for (ByteBuffer entries = ByteBuffer.wrap(content); entries.hasRemaining(); ) {
      boolean first = entries.position() == 0;
      long step = Varints.read(entries);
      number += first ? 0 : step;
      entries.position(key.readNext(content, entries.position()));
      visitor.visit(number, key);
    }
  }
}
