package tessera.core.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.core.task.Ticks;
import tessera.protocol.Fault;

class WatchedDiskTest {
  private final List<LocalFile.DiskException> errors = new ArrayList<>();
  private int secondsACall;

  private final WatchedDisk disk =
      new WatchedDisk(
          new MemoryDisk() {
            @Override
            public long freeBytes() {
              pass(secondsACall);
              return 0;
            }
          });

  @Test
  void callThatDoesNotReturnIsAFailureOfTheDisk() {
    secondsACall = 21;
    var _ = disk.freeBytes();

    assertThat(Fault.of(errors.getFirst())).isEqualTo(new Fault.OfDisk(true));
    assertThat(disk.tick()).isEmpty();
  }

  @Test
  void slowOrIdleDiskIsNotHung() {
    secondsACall = 15;
    for (int call = 0; call < 4; call++) {
      var _ = disk.freeBytes();
    }
    pass(60);

    assertThat(errors).isEmpty();
  }

  private void pass(int seconds) {
    Stream.generate(disk::tick)
        .limit((long) seconds * Ticks.PER_SECOND)
        .flatMap(Optional::stream)
        .forEach(errors::add);
  }
}
