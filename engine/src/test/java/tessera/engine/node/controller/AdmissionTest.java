package tessera.engine.node.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
  /** With --overwrite, such an input would be deleted. */
  @ParameterizedTest
  @CsvSource({
    "/out/links, /out, true",
    "/out, /out, true",
    "/links, /, true",
    "hdfs:///links, hdfs:///, true",
    "hdfs:///out/links, hdfs:/out, true",
    "hdfs:/out/links, hdfs:///out, true",
    "s3a://bucket/out/links, s3://bucket/out, true",
    "/output/links, /out, false",
    "hdfs:///out/links, /out, false",
    "hdfs://one/out/links, hdfs://other/out, false"
  })
  void anInputIsFoundInTheOutputHoweverThatIsWritten(String input, String output, boolean inside) {
    assertThat(Admission.liesIn(input, output)).isEqualTo(inside);
  }
}
