package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.api.Codec;
import tessera.api.Job;

@ExtendWith(TesseraExtension.class)
class CodecErrorsTest {
  @Test
  void codecThatReadsTooLittleIsNamedByItsTable(JobTester tester) {
    Codec<Integer> uneven = Codec.of((value, out) -> out.writeLong(value), DataInput::readInt);

    assertThatThrownBy(() -> tester.run(() -> counting(Codec.STRING, "word", uneven)))
        .hasMessageContainingAll(
            "table \"counts\" could not decode a value", "4 of 8 bytes unread");
  }

  @Test
  void codecThatThrowsIsNamedByItsTable(JobTester tester) {
    Codec<String> numeric = Codec.LONG.as(String::valueOf, Long::parseLong);

    assertThatThrownBy(() -> tester.run(() -> counting(numeric, "word", Codec.INT)))
        .hasMessageContainingAll(
            "table \"counts\" could not encode a key", "NumberFormatException");
  }

  private static Job counting(Codec<String> keys, String key, Codec<Integer> values) {
    return (tables, _) -> {
      var counts = tables.objects("counts", keys, values, Integer::sum);
      var count = tables.kernel("count", partition -> partition.of(counts).update(key, 1));
      return controller -> controller.round(count);
    };
  }
}
