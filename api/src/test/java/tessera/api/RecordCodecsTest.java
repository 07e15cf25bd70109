package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.time.DayOfWeek;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RecordCodecsTest {
  private sealed interface Shape {}

  private record Dot() implements Shape {}

  private record Line(int from, long to, Optional<String> label) implements Shape {}

  private record Drawing(List<Shape> shapes, boolean framed, double scale) {}

  private record Unsupported(Thread thread) {}

  private record Tree(List<Tree> children) {}

  private record Cross(Line one, Line other) {}

  private record Boxed(
      List<Long> ids, List<Integer> counts, Optional<Double> score, List<Boolean> flags) {}

  @Test
  void listsAndOptionalsHoldBoxedValues() {
    Boxed boxed =
        new Boxed(List.of(Long.MIN_VALUE, 7L), List.of(-1), Optional.of(0.5), List.of(true, false));
    Codec<Boxed> codec = Codec.ofRecord(Boxed.class);
    assertThat(codec.decode(codec.encode(boxed))).isEqualTo(boxed);
  }

  @Test
  void nestedRecordsReadBackAsWritten() {
    Drawing drawing =
        new Drawing(
            List.of(
                new Line(Integer.MIN_VALUE, Long.MAX_VALUE, Optional.of("é")),
                new Dot(),
                new Line(-1, Long.MIN_VALUE, Optional.empty())),
            true,
            0.5);
    Codec<Drawing> codec = Codec.ofRecord(Drawing.class);
    assertThat(codec.decode(codec.encode(drawing))).isEqualTo(drawing);
  }

  @Test
  void anUnknownKindIsRefused() {
    assertThatThrownBy(() -> Codec.ofRecord(Shape.class).decode(new byte[] {2}))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void aRecordMayHoldAnotherTwiceButNotItself() {
    Codec.ofRecord(Cross.class);
    assertThatThrownBy(() -> Codec.ofRecord(Tree.class))
        .hasMessageContaining("Tree contains itself");
  }

  @Test
  void enumsAndMapsRoundTripAndEqualMapsGiveEqualBytes() {
    record Schedule(Map<String, DayOfWeek> days) {}
    Codec<Schedule> codec = Codec.ofRecord(Schedule.class);
    Map<String, DayOfWeek> days = new LinkedHashMap<>();
    days.put("rank", DayOfWeek.FRIDAY);
    days.put("crawl", DayOfWeek.MONDAY);

    byte[] bytes = codec.encode(new Schedule(days));

    assertThat(codec.decode(bytes).days()).isEqualTo(days);
    assertThat(codec.encode(new Schedule(new TreeMap<>(days)))).isEqualTo(bytes);
  }

  @Test
  void aFieldWithNoCodecIsNamed() {
    assertThatThrownBy(() -> Codec.ofRecord(Unsupported.class)).hasMessageContaining("Thread");
  }
}
