package tessera.yarn;

import static org.apache.hadoop.yarn.conf.YarnConfiguration.RECOVERY_ENABLED;
import static org.apache.hadoop.yarn.conf.YarnConfiguration.RM_WORK_PRESERVING_RECOVERY_ENABLED;

import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.yarn.api.records.ApplicationReport;
import org.apache.hadoop.yarn.api.records.ApplicationTimeout;
import org.apache.hadoop.yarn.api.records.ApplicationTimeoutType;
import tessera.api.BadInputException;

/**
 * Refuses a new cluster that can have no store, and that YARN could end unasked. All that it has
 * saved would be deleted with the application.
 */
final class Lifetime {
  private static final String OR_ACCEPT =
      ", or give a --staging on HDFS, or --ephemeral if all that it saves may be lost";

  private Lifetime() {}

  /** YARN's protocol does not tell, so this goes by the site's settings. */
  static void requireRecovery(Configuration settings) {
    for (String name : new String[] {RECOVERY_ENABLED, RM_WORK_PRESERVING_RECOVERY_ENABLED}) {
      if (!settings.getBoolean(name, false)) {
        throw new BadInputException(
            ("a restart of the ResourceManager would delete this cluster; set %s to true there and"
                    + " in your yarn-site.xml%s")
                .formatted(name, OR_ACCEPT));
      }
    }
  }

  static void requireUnlimited(ApplicationReport report) {
    Optional<String> end = endOf(report);
    if (end.isPresent()) {
      throw new BadInputException(
          "the queue %s would delete this cluster at %s; choose a --queue with no limit on lifetime%s"
              .formatted(report.getQueue(), end.get(), OR_ACCEPT));
    }
  }

  /** When the queue will end the application, if ever. */
  static Optional<String> endOf(ApplicationReport report) {
    return Optional.ofNullable(report.getApplicationTimeouts().get(ApplicationTimeoutType.LIFETIME))
        .filter(lifetime -> lifetime.getRemainingTime() >= 0)
        .map(ApplicationTimeout::getExpiryTime);
  }
}
