package tessera.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Each record stands for one type, as the format in its name declares it. */
class SinceTest {
  enum Kind {
    FIRST,
    SECOND
  }

  record Inner8(long size) {}

  record Outer8(Inner8 inner, List<Inner8> others, String name) {}

  record Inner9(@Since(9) Optional<String> note, long size) {}

  record Outer9(Inner9 inner, List<Inner9> others, String name) {}

  record Outer10(Inner9 inner, @Since(10) int count, List<Inner9> others, String name) {}

  record Inner11(@Since(9) Optional<String> note, long size, @Since(11) boolean closed) {}

  record Every(
      long size,
      @Since(9) double share,
      @Since(9) String text,
      @Since(9) Kind kind,
      @Since(9) List<Long> list,
      @Since(9) Map<String, Long> map,
      @Since(9) Inner9 nested) {}

  private static final Inner9 NOTED = new Inner9(Optional.of("note"), 64);

  @SuppressWarnings("unchecked")
  private static <T> T readAs(Class<T> type, Record value) {
    return Wire.decode(type, Wire.encode((Class<Record>) value.getClass(), value));
  }

  @Test
  void missingFieldsTakeTheirDefaults() {
    assertThat(readAs(Every.class, new Inner8(64)))
        .isEqualTo(
            new Every(64, 0, "", Kind.FIRST, List.of(), Map.of(), new Inner9(Optional.empty(), 0)));
  }

  @Test
  void gainedFieldsAreKept() {
    Every every = new Every(1, 0.5, "a", Kind.SECOND, List.of(2L), Map.of("b", 3L), NOTED);
    assertThat(readAs(Every.class, every)).isEqualTo(every);
    assertThat(readAs(Inner11.class, NOTED)).isEqualTo(new Inner11(NOTED.note(), 64, false));
  }

  @Test
  void recordsGrowInsideOthers() {
    // The first byte of 64 is that of a mark.
    Outer8 old = new Outer8(new Inner8(64), List.of(new Inner8(0), new Inner8(64)), "x");
    Inner9 zero = new Inner9(Optional.empty(), 0);
    Inner9 larger = new Inner9(Optional.empty(), 64);
    assertThat(readAs(Outer10.class, old))
        .isEqualTo(new Outer10(larger, 0, List.of(zero, larger), "x"));
  }

  @Test
  void recordDoesNotTakeTheMarkOfItsFirstFieldForItsOwn() {
    assertThat(readAs(Outer10.class, new Outer9(NOTED, List.of(NOTED), "x")))
        .isEqualTo(new Outer10(NOTED, 0, List.of(NOTED), "x"));
  }

  @Test
  void bytesOfALaterFormatAreRefused() {
    assertThatThrownBy(() -> readAs(Inner9.class, new Inner11(Optional.empty(), 1, true)))
        .isInstanceOf(WireException.class);
  }
}
