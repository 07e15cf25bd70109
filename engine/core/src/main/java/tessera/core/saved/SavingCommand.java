package tessera.core.saved;

import java.util.List;
import java.util.Map;
import tessera.core.spi.InputRules;
import tessera.core.step.SavedInput;
import tessera.protocol.Wire;

/** What {@link InputSaving} tells every worker's {@link WorkerParts} about a step. */
sealed interface SavingCommand {
  /** Digest files, for a job that an earlier release began. */
  record Digest() implements SavingCommand {}

  /** Do a step of the table that parses an input. */
  record Parse(int input, InputRules rules, byte[] command) implements SavingCommand {}

  /** Write your partitions' parts of that input, and report them as {@link Written}. */
  record Write(int input, byte[] description) implements SavingCommand {}

  /** Keep only your own parts, of which you now have all, and let the tables read them. */
  record Open(List<SavedInput> inputs) implements SavingCommand {}

  default byte[] encode() {
    return Wire.encode(SavingCommand.class, this);
  }

  /** By partition. */
  record Written(Map<Integer, SavedInput.Part> parts) {}
}
