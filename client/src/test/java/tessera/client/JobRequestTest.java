package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobRequestTest {
  @ParameterizedTest
  @CsvSource({
    "file:///shared/saved/, /shared/saved",
    "file:/shared/saved, /shared/saved",
    "file://localhost/shared/saved, /shared/saved",
    "/shared/saved, /shared/saved",
    "hdfs://nn/saved, hdfs://nn/saved",
    "'', ''"
  })
  void checkpointsOnAMountAreSentAsAPath(String given, String sent) {
    assertThat(sent(given)).isEqualTo(sent);
  }

  @Test
  void checkpointsDoNotDependOnTheDirectoryOfANode() {
    assertThat(sent("saved")).isEqualTo(Path.of("saved").toAbsolutePath().toString());
    assertThatThrownBy(() -> sent("file://host/saved")).hasMessageContaining("names a host");
  }

  @Test
  void misspeltStoreIsNotTakenForADirectory() {
    assertThatThrownBy(() -> sent("S3://bucket/saved")).hasMessageContaining("lower case");
    assertThatThrownBy(() -> sent("webhdfs:/saved")).hasMessageContaining("scheme://");
  }

  @Test
  void pathThatThisProcessCannotEncodeIsSentAsItIs() {
    assertThat(sent("/shared/\ud800")).isEqualTo("/shared/\ud800");
  }

  private static String sent(String checkpoints) {
    return new JobRequest("counters").checkpoints(checkpoints).toSpec().checkpoints();
  }
}
