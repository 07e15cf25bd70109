package tessera.formats.records;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableFormatsTest {
  @ParameterizedTest
  @CsvSource({
    "/a/b, /a",
    "/a//b//, /a",
    "/a, /",
    "/,",
    "a,",
    "hdfs://host:1/a/b/, hdfs://host:1/a",
    "hdfs://host:1/a, hdfs://host:1",
    "hdfs://host:1,",
    "hdfs:///a, hdfs:///",
    "file:/a, file:/"
  })
  void parentOfALocationEndsAtItsStore(String location, String parent) {
    assertThat(TableFormats.parentOf(location).orElse(null)).isEqualTo(parent);
  }
}
