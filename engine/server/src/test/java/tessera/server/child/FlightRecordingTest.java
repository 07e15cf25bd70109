package tessera.server.child;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import jdk.jfr.FlightRecorder;
import jdk.jfr.FlightRecorderListener;
import jdk.jfr.Recording;
import org.junit.jupiter.api.Test;

class FlightRecordingTest {
  @Test
  void recordingLiesWhereOnlyItsOwnerCanLook() throws IOException {
    CompletableFuture<String> mode = new CompletableFuture<>();
    FlightRecorderListener listener =
        new FlightRecorderListener() {
          @Override
          public void recordingStateChanged(Recording recording) {
            try {
              if (recording.getDestination() != null) {
                var folder = Files.getPosixFilePermissions(recording.getDestination().getParent());
                mode.complete(PosixFilePermissions.toString(folder));
              }
            } catch (IOException e) {
              mode.completeExceptionally(e);
            }
          }
        };
    FlightRecorder.addListener(listener);
    try {
      FlightRecording.sample(ProcessHandle.current().pid(), Duration.ZERO);
    } finally {
      FlightRecorder.removeListener(listener);
    }

    assertThat(mode).isCompletedWithValue("rwx------");
  }
}
