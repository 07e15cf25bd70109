package tessera.core.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocationsTest {
  @ParameterizedTest
  @CsvSource({
    "links/, /home/links",
    "../a:b, /a:b",
    "file:///data/links, /data/links",
    "file:/data/links, /data/links",
    "hdfs://host:8020/links//, hdfs://host:8020/links",
    "hdfs:/links/, hdfs:/links",
    "hdfs:///, hdfs:///",
    "s3://bucket/, s3://bucket",
    "generated:web?links=1, generated:web?links=1"
  })
  void aUriIsNeverTakenForARelativePath(String given, String resolved) {
    assertThat(Arguments.resolve("/home", given)).isEqualTo(resolved);
  }
}
