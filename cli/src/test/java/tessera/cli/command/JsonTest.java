package tessera.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.protocol.Event;

class JsonTest {
  @Test
  void eventKeepsItsFieldsOrderAndDigits() {
    Event event =
        new Event(
            1,
            "round",
            List.of(
                Event.Field.of("round", 7),
                Event.Field.seconds("seconds", 180_000_000),
                Event.Field.of("cause", "a \"b\"\n")));

    assertThat(Json.of(event))
        .hasToString(
            "{\"event\":\"round\",\"round\":7,\"seconds\":0.180000,\"cause\":\"a \\\"b\\\"\\n\"}");
  }

  @Test
  void numbersThatJsonLacksAreText() {
    assertThat(new Json().put("a", List.of(Double.NaN, 1 / 0.0, 0.5)).put("b", null))
        .hasToString("{\"a\":[\"NaN\",\"Infinity\",0.5],\"b\":null}");
  }
}
