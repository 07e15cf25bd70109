package tessera.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  private long nanos;
  private final ConnectionLimiter limiter = new ConnectionLimiter(10, 100, () -> nanos);

  @Test
  void largeAnswerThatIsBeingReadOutlivesSmallerOnesThatAreNot() {
    Fake stalled = open("host", 30);
    Fake reading = open("host", 0);
    enforceAfter(Duration.ofSeconds(2));
    reading.bytes = 90;
    enforceAfter(Duration.ofMillis(20));
    assertThat(stalled.open).isFalse();
    assertThat(reading.open).isTrue();
  }

  @Test
  void spreadingMemoryOverManyConnectionsDoesNotHideAClient() {
    Fake other = open("other", 40);
    List<Fake> many = Stream.generate(() -> open("hostile", 10)).limit(8).toList();
    enforceAfter(Duration.ofSeconds(2));
    assertThat(other.open).isTrue();
    assertThat(many).filteredOn(each -> each.open).hasSize(6);
  }

  @Test
  void fastGrowthIsStoppedWithoutThePeriodicCheck() {
    Fake other = open("other", 5);
    Fake hostile = open("hostile", 0);
    while (hostile.open && hostile.bytes < 1000) {
      hostile.bytes++;
      limiter.allocated(1);
    }
    assertThat(hostile.bytes).isLessThan(125);
    assertThat(other.open).isTrue();
  }

  @Test
  void clientWithMostConnectionsLosesItsLeastRecentlyUsed() {
    Fake other = open("other", 0);
    List<Fake> many = Stream.generate(() -> open("hostile", 0)).limit(12).toList();
    assertThat(other.open).isTrue();
    assertThat(many).filteredOn(each -> each.open).isEqualTo(many.subList(3, 12));
  }

  private void enforceAfter(Duration time) {
    nanos += time.toNanos();
    limiter.enforce();
  }

  private Fake open(String client, long bytes) {
    Fake connection = new Fake(client, ++nanos);
    connection.bytes = bytes;
    limiter.add(connection);
    return connection;
  }

  private static final class Fake implements ConnectionLimiter.Connection {
    private final String client;
    private final long openedNanos;
    long bytes;
    boolean open = true;

    Fake(String client, long openedNanos) {
      this.client = client;
      this.openedNanos = openedNanos;
    }

    @Override
    public String client() {
      return client;
    }

    @Override
    public long heldBytes() {
      return bytes;
    }

    @Override
    public long lastUsedNanos() {
      return openedNanos;
    }

    @Override
    public void disconnect() {
      open = false;
    }
  }
}
