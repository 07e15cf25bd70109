package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateDirectoryTest {
  @TempDir Path directory;

  @Test
  void aNameIsMadeOnceAndKept() throws IOException {
    try (StateDirectory state = StateDirectory.lock(directory)) {
      assertThat(state.claim("ours", "worker", "", () -> "first")).isEqualTo("first");
    }
    try (StateDirectory state = StateDirectory.lock(directory)) {
      assertThat(state.claim("ours", "worker", "", () -> "second")).isEqualTo("first");
    }
  }

  @Test
  void nobodyElseCanUseIt() throws IOException {
    try (StateDirectory state = StateDirectory.lock(directory)) {
      state.claim("ours", "worker", "first", () -> "");
      assertThatThrownBy(() -> StateDirectory.lock(directory)).hasMessageContaining("in use");
      assertThatThrownBy(() -> state.claim("theirs", "worker", "first", () -> ""))
          .hasMessageContaining("another cluster");
      assertThatThrownBy(() -> state.claim("ours", "worker", "second", () -> ""))
          .hasMessageContaining("belongs to first");
      assertThatThrownBy(() -> state.claim("ours", "controller", "", () -> ""))
          .hasMessageContaining("belongs to first");
    }
  }
}
