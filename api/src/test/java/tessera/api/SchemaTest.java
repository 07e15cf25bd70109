package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.internal.Schema;

/** {@code Old} stands for the jar that saved a value, and {@code New} for the one that reads it. */
@SuppressWarnings("SameNameButDifferent") // Types are matched by their names.
class SchemaTest {
  interface Old {
    enum State {
      QUEUED,
      DONE
    }

    sealed interface Source {}

    record Link(long from, long depth) implements Source {}

    record Seed(String list) implements Source {}

    record Page(long fetches, long due, Optional<State> state, Map<String, Source> sources) {}

    record Pair(long one, long other) {}

    record Counts(Map<State, Long> byState) {}
  }

  interface New {
    enum State {
      BLOCKED,
      DONE,
      QUEUED
    }

    sealed interface Source {}

    record Feed(String url) implements Source {}

    record Link(long depth, long from) implements Source {}

    record Seed(String list) implements Source {}

    record Page(Map<String, Source> sources, long due, Optional<State> state, long fetches) {}

    record Pair(long other, long one) {}

    record Counts(Map<State, Long> byState) {}
  }

  record Renamed(long one, long third) {}

  record Longer(long one, long other, long third) {}

  record Retyped(long one, double other) {}

  private static <T> Codec<T> reading(Class<?> saved, Class<T> declared) {
    return Schema.of(Codec.ofRecord(saved)).applyTo(Codec.ofRecord(declared));
  }

  @Test
  void fieldsConstantsAndSubtypesAreMatchedByName() {
    Map<String, Old.Source> sources = Map.of("a", new Old.Link(7, 2), "b", new Old.Seed("news"));
    byte[] saved =
        Codec.ofRecord(Old.Page.class)
            .encode(new Old.Page(3, 1800, Optional.of(Old.State.QUEUED), sources));
    Codec<New.Page> codec = reading(Old.Page.class, New.Page.class);

    New.Page page = codec.decode(saved);

    Map<String, New.Source> expected = Map.of("a", new New.Link(2, 7), "b", new New.Seed("news"));
    assertThat(page).isEqualTo(new New.Page(expected, 1800, Optional.of(New.State.QUEUED), 3));
    assertThat(codec.encode(page)).isEqualTo(saved);
  }

  @Test
  void newConstantsAndSubtypesKeepTheirNumbersInTheNextSchema() {
    var page = new New.Page(Map.of("a", new New.Feed("rss")), 1, Optional.of(New.State.BLOCKED), 2);
    Codec<New.Page> declared = Codec.ofRecord(New.Page.class);
    Schema next = Schema.of(declared).inOrderOf(Schema.of(Codec.ofRecord(Old.Page.class)));

    byte[] saved = reading(Old.Page.class, New.Page.class).encode(page);

    assertThat(next.applyTo(declared).decode(saved)).isEqualTo(page);
  }

  @Test
  void recordsAreFoundInListsMapsAndConversions() {
    var old = Codec.mapOf(Codec.STRING, Codec.listOf(Codec.ofRecord(Old.Pair.class)));
    Codec<Long> first =
        Codec.ofRecord(New.Pair.class).as(New.Pair::one, one -> new New.Pair(0, one));
    var codec = Schema.of(old).applyTo(Codec.mapOf(Codec.STRING, Codec.listOf(first)));

    assertThat(codec.decode(old.encode(Map.of("a", List.of(new Old.Pair(1, 2))))))
        .isEqualTo(Map.of("a", List.of(1L)));
  }

  @Test
  void codecThatHasNotChangedIsKept() {
    Codec<Old.Page> codec = Codec.ofRecord(Old.Page.class);
    assertThat(Schema.of(codec).applyTo(codec)).isSameAs(codec);
  }

  @Test
  void whatCannotBeMatchedIsRefusedByItsPath() {
    assertThatThrownBy(() -> reading(Old.Pair.class, Renamed.class))
        .hasMessage("value had [one, other], and now has [one, third]");
    assertThatThrownBy(() -> reading(Old.Pair.class, Longer.class))
        .hasMessage("value had [one, other], and now has [one, other, third]");
    assertThatThrownBy(() -> reading(Old.Pair.class, Retyped.class))
        .hasMessage("value.other was long, and is now double");
    assertThatThrownBy(() -> reading(New.Page.class, Old.Page.class))
        .hasMessage("value.sources[] had [Feed, Link, Seed], and now has [Link, Seed]");
    assertThatThrownBy(() -> reading(Old.Counts.class, New.Counts.class))
        .hasMessageStartingWith("value.byState{key} had [QUEUED, DONE]");
    assertThatThrownBy(() -> Schema.of(Codec.LONGS).applyTo(Codec.DOUBLES))
        .hasMessage("value was Codec.LONGS, and is now Codec.DOUBLES");
  }
}
