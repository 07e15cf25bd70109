package tessera.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetworkStatisticsTest {
  @TempDir Path root;

  @Test
  void countsTheBusiestInterfaceAndIgnoresLoopback() throws IOException {
    NetworkStatistics statistics = new NetworkStatistics(root);
    write(0, 500, 9000);
    long before = statistics.read();

    write(1_000_000, 600, 9090);

    assertThat(statistics.read() - before).isEqualTo(2 * 100);
  }

  @Test
  void staysZeroWithoutTheCounters() {
    assertThat(new NetworkStatistics(root).read()).isZero();
  }

  private void write(long loopback, long ethernet, long tunnel) throws IOException {
    Files.writeString(
        Files.createDirectories(root.resolve("proc/net")).resolve("dev"),
        "Inter-| Receive | Transmit\n face |bytes packets|bytes packets\n"
            + line("lo", loopback)
            + line("eth0", ethernet)
            + line("tun0", tunnel));
  }

  private static String line(String name, long bytesEachWay) {
    return "  %s: %d 1 0 0 0 0 0 0 %d 1 0 0 0 0 0 0\n".formatted(name, bytesEachWay, bytesEachWay);
  }
}
