package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HdfsWarmupTest {
  @Test
  void everyClassThatItNamesExistsAndItNeedsNoNameNode() throws Exception {
    Object done = Storage.warmUpHdfs().get(5, TimeUnit.MINUTES);

    assertThat(done).isEqualTo(true);
  }
}
