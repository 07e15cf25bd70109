package tessera.core.driver;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.core.job.InputVersions;
import tessera.core.job.Outline;
import tessera.core.metadata.JobMetadata;
import tessera.core.step.InputTable.Loaded;
import tessera.internal.ByteSink;
import tessera.protocol.Wire;

/**
 * What a job's checkpoints were made from: its declarations, and the content of a serving job's
 * input files. It is recorded after the layouts of the input tables, as one more of them, so that
 * it goes wherever they go. Earlier releases recorded none.
 *
 * @param firstRules see {@link tessera.core.spi.FileStore#rules}
 */
public record Origin(Outline outline, List<InputVersions.Digested> files, boolean firstRules) {
  /** No table's layout starts with this. */
  private static final byte[] SIGNATURE = "Tessera origin\n".getBytes(StandardCharsets.US_ASCII);

  /** The origin in what a load recorded, if there is one. */
  public static Optional<Origin> in(List<Loaded> recorded) {
    byte[] last = recorded.isEmpty() ? new byte[0] : recorded.getLast().layout();
    return Arrays.equals(Arrays.copyOf(last, SIGNATURE.length), SIGNATURE)
        ? Optional.of(
            Wire.decode(Origin.class, Arrays.copyOfRange(last, SIGNATURE.length, last.length)))
        : Optional.empty();
  }

  /** Whether this is a serving job whose input release 0.1.0 loaded first. */
  public static boolean keepsFirstRules(JobMetadata job) {
    return job.job().serves()
        && job.inputs.get().filter(inputs -> keepsFirstRules(inputs.loaded())).isPresent();
  }

  /** The same, from what the loads of a serving job have recorded. */
  public static boolean keepsFirstRules(List<Loaded> recorded) {
    return in(recorded).map(Origin::firstRules).orElse(!recorded.isEmpty());
  }

  /** What a load is to record. */
  public List<Loaded> after(List<Loaded> inputs) {
    ByteSink layout = new ByteSink(256);
    layout.write(SIGNATURE);
    layout.write(Wire.encode(Origin.class, this));
    List<Loaded> all = new ArrayList<>(inputs);
    all.add(new Loaded(Map.of(), layout.toArray()));
    return all;
  }
}
