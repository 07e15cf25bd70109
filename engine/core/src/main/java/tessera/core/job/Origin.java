package tessera.core.job;

import java.util.Map;
import tessera.protocol.ArgumentRules;
import tessera.protocol.Since;

/**
 * What a job's checkpoints were made from.
 *
 * <p>The flags are its {@link ArgumentRules}.
 *
 * @param bindings how the listed files are read; see {@code FileStore.bindingOf}
 */
public record Origin(
    Outline outline,
    boolean pathsByName,
    @Since(10) boolean ownsAddedOptions,
    @Since(11) Map<String, String> bindings) {
  /** With no bindings. */
  public Origin(Outline outline, boolean pathsByName, boolean ownsAddedOptions) {
    this(outline, pathsByName, ownsAddedOptions, Map.of());
  }

  public Origin(Outline outline, ArgumentRules rules, Map<String, String> bindings) {
    this(outline, rules.pathsByName(), rules.ownsAddedOptions(), bindings);
  }
}
