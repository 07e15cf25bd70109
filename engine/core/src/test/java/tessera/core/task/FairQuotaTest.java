package tessera.core.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairQuotaTest {
  private final FairQuota quota = new FairQuota(256);

  @Test
  void requestsBeyondTheCapacityLeaveOthersTheirShare() {
    assertThat(quota.tryAcquire("jar", 1000)).isTrue();
    assertThat(quota.tryAcquire("jar", 1)).isFalse();
    assertThat(mostFor("reader")).isEqualTo(64);

    assertThat(quota.tryAcquire("another jar", 200)).isTrue();
    assertThat(mostFor("reader")).isEqualTo(32);

    quota.release("jar", 1000);
    quota.release("another jar", 200);
    assertThat(mostFor("reader")).isEqualTo(128);
  }

  private int mostFor(String client) {
    int count = 0;
    while (quota.tryAcquire(client, 1)) {
      count++;
    }
    quota.release(client, count);
    return count;
  }
}
