package tessera.yarn;

import static org.apache.hadoop.yarn.api.records.ApplicationTimeoutType.LIFETIME;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.apache.hadoop.yarn.api.records.ApplicationReport;
import org.apache.hadoop.yarn.api.records.ApplicationTimeout;
import org.apache.hadoop.yarn.conf.YarnConfiguration;
import org.apache.hadoop.yarn.util.Records;
import org.junit.jupiter.api.Test;

class LifetimeTest {
  @Test
  void resourceManagerMustRecoverItsApplications() {
    YarnConfiguration settings = new YarnConfiguration();
    assertThatThrownBy(() -> Lifetime.requireRecovery(settings))
        .hasMessageContainingAll(YarnConfiguration.RECOVERY_ENABLED, "--ephemeral");

    settings.setBoolean(YarnConfiguration.RECOVERY_ENABLED, true);
    assertThatCode(() -> Lifetime.requireRecovery(settings)).doesNotThrowAnyException();
  }

  @Test
  void queueMustNotEndTheApplication() {
    assertThatThrownBy(() -> Lifetime.requireUnlimited(report("tomorrow", 86_400)))
        .hasMessageContainingAll("the queue brief", "tomorrow", "--ephemeral");
    assertThatCode(() -> Lifetime.requireUnlimited(report("UNLIMITED", -1)))
        .doesNotThrowAnyException();
  }

  private static ApplicationReport report(String end, long remainingSeconds) {
    ApplicationReport report = Records.newRecord(ApplicationReport.class);
    report.setQueue("brief");
    report.setApplicationTimeouts(
        Map.of(LIFETIME, ApplicationTimeout.newInstance(LIFETIME, end, remainingSeconds)));
    return report;
  }
}
