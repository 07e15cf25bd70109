package tessera.testkit;

import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Hands each test that asks for one a new {@link JobTester}. Setting {@code tessera.seed}, as a
 * system property or a JUnit parameter, makes it repeat only the crashes of that seed.
 */
public final class TesseraExtension implements ParameterResolver {
  static final String SEED = "tessera.seed";

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == JobTester.class;
  }

  @Override
  public JobTester resolveParameter(ParameterContext parameter, ExtensionContext context) {
    JobTester tester = new JobTester();
    return context
        .getConfigurationParameter(SEED, Long::parseLong)
        .map(tester::seed)
        .orElse(tester);
  }
}
