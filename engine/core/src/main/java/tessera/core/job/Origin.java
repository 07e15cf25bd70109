package tessera.core.job;

import tessera.protocol.ArgumentRules;
import tessera.protocol.Since;

/**
 * What a job's checkpoints were made from.
 *
 * <p>The flags are its {@link ArgumentRules}.
 */
public record Origin(Outline outline, boolean pathsByName, @Since(10) boolean ownsAddedOptions) {
  public Origin(Outline outline, ArgumentRules rules) {
    this(outline, rules.pathsByName(), rules.ownsAddedOptions());
  }
}
