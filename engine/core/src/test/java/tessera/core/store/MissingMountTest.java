package tessera.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.core.spi.FileStore;

class MissingMountTest {
  private final FileStore empty =
      (FileStore)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {FileStore.class},
              (_, _, _) -> Optional.empty());

  @Test
  void onlyAPathThatIsGoneMayLackItsMount() throws IOException {
    assertThat(new DatasetDirectory(empty, "/mnt/checkpoints").mayLackItsMount()).isTrue();
    assertThat(new DatasetDirectory(empty, "s3://bucket/job").mayLackItsMount()).isFalse();
  }
}
