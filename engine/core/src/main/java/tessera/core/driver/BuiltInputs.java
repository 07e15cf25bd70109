package tessera.core.driver;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tessera.api.Input;
import tessera.core.kernel.BuiltInput;
import tessera.core.stage.Stage;
import tessera.core.step.InputTable.Loaded;
import tessera.core.step.Steps;
import tessera.protocol.EpochMessage.StepKind;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * The {@link BuiltInput}s of one run of a program. A replay only learns which builds there have
 * been. Workers bring back the latest ones before the first real round.
 */
final class BuiltInputs {
  private final DriverEpoch epoch;

  /** By input. */
  private final Map<Integer, Loaded> latest = new TreeMap<>();

  private boolean reloaded;
  private long builds;

  BuiltInputs(DriverEpoch epoch) {
    this.epoch = epoch;
  }

  Map<Integer, Loaded> latest() {
    return new TreeMap<>(latest);
  }

  void replayed(Map<Integer, Loaded> built) {
    latest.putAll(built);
  }

  /** One of an input's counts, if it is a built one. */
  Optional<Long> count(Input<?> input, String name) {
    Loaded loaded = latest.get(input.index());
    return epoch.table(input.index()) instanceof BuiltInput
        ? Optional.of(loaded == null ? 0 : loaded.counts().getOrDefault(name, 0L))
        : Optional.empty();
  }

  void beforeRound() throws IOException {
    if (!reloaded) {
      reloaded = true;
      for (var each : latest.entrySet()) {
        ((BuiltInput) epoch.table(each.getKey())).reload(stepsOf(each.getKey()), each.getValue());
        attach(each.getKey(), false);
      }
    }
  }

  /** Returns what the history is to record. */
  Map<Integer, Loaded> build(Input<?> input) throws IOException {
    if (!(epoch.table(input.index()) instanceof BuiltInput table)) {
      throw new IllegalArgumentException(
          "\"" + input.name() + "\" is read from files, and cannot be built");
    }
    if (latest.containsKey(input.index())) {
      // Workers let go of the last build and of the tables on its keys, whose room this one needs.
      table.empty(stepsOf(input.index()));
      attach(input.index(), true);
    }
    Loaded loaded = table.build(stepsOf(input.index()), Stage.hash(epoch.number, ++builds));
    attach(input.index(), true);
    latest.put(input.index(), loaded);
    return Map.of(input.index(), loaded);
  }

  private void attach(int input, boolean fresh) {
    run(StepKind.ATTACH, input, Wire.encode(Boolean.class, fresh), Map.of());
  }

  private byte[] run(StepKind kind, int input, byte[] common, Map<Integer, byte[]> own) {
    String place = "building " + epoch.table(input).name();
    return epoch.leader.run(new DriverMessage.Step(place, kind, input, common, own)).report();
  }

  /** These tell the leader nothing, since the job's own load is over. */
  private Steps stepsOf(int input) {
    return new Steps() {
      @Override
      public Placement placement() {
        return epoch.placement;
      }

      @Override
      public int relayWindowBytes() {
        return epoch.relayWindowBytes();
      }

      @Override
      public byte[] run(byte[] common, Map<Integer, byte[]> own) {
        return BuiltInputs.this.run(StepKind.LOAD, input, common, own);
      }
    };
  }
}
