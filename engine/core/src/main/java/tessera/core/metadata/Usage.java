package tessera.core.metadata;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.protocol.Event.Field;

/**
 * What a job has used under the present leader: the time of each stage of its first load, and, from
 * samples of heartbeats, how idle its workers were, its tables' peak, and its temporary files. It
 * decides nothing. Runs on the event loop.
 */
public final class Usage {
  /** With so many, their field still fits in an event. */
  private static final int MOST_STAGES = 16;

  private static final int MOST_NAME_CHARS = 40;

  /** A heartbeat tells of the second before it, so fewer samples may be of the stage before. */
  private static final int LEAST_SAMPLES = 3;

  /**
   * All members of an epoch at one moment.
   *
   * @param idleShare of their threads' time
   * @param heapShare what the tables take of the fullest heap
   * @param temporaryBytes written since the last sample
   */
  public record Sample(double idleShare, long tableBytes, double heapShare, long temporaryBytes) {}

  /** A stage of the first load, or a later phase. */
  private static final class Stage {
    private long nanos;
    private int samples;
    private double idleShares;
    private long temporaryBytes;
  }

  private final Supplier<Phases.Phase> phase;
  private final LongSupplier ageNanos;
  private final Map<String, Stage> stages = new LinkedHashMap<>();

  /** The stage of the first load that is running, or empty. */
  private String open = "";

  private long chargedNanos;
  private long peakTableBytes;
  private double peakHeapShare;

  Usage(Supplier<Phases.Phase> phase, LongSupplier ageNanos) {
    this.phase = phase;
    this.ageNanos = ageNanos;
  }

  /** The first load is in this stage from now on; in none if it is empty. */
  public void enter(String stage) {
    charge();
    // A name then needs no escapes in JSON.
    String name = stage.replaceAll("[^\\w -]", "");
    open = name.substring(0, Math.min(name.length(), MOST_NAME_CHARS));
  }

  public void add(Sample sample) {
    Stage stage = stage(open.isEmpty() ? phase.get().label() : open);
    stage.samples++;
    stage.idleShares += sample.idleShare;
    stage.temporaryBytes += sample.temporaryBytes;
    peakTableBytes = Math.max(peakTableBytes, sample.tableBytes);
    peakHeapShare = Math.max(peakHeapShare, sample.heapShare);
  }

  /** For an event. The times of phases are left to {@link Phases}. */
  public List<Field> toFields() {
    charge();
    Stream<Field> each = stages.entrySet().stream().map(it -> toField(it.getKey(), it.getValue()));
    return List.of(
        Field.object("stages", each.toList()),
        Field.of("peak_table_bytes", peakTableBytes),
        share("peak_heap_share", peakHeapShare));
  }

  private static Field toField(String name, Stage stage) {
    List<Field> fields = new ArrayList<>();
    if (stage.nanos > 0) {
      fields.add(Field.seconds("seconds", stage.nanos));
    }
    if (stage.samples >= LEAST_SAMPLES) {
      fields.add(share("idle", stage.idleShares / stage.samples));
    }
    fields.add(Field.of("temporary_bytes", stage.temporaryBytes));
    return Field.object(name, fields);
  }

  private static Field share(String name, double value) {
    return Field.of(name, Math.round(100 * value) / 100.0);
  }

  private void charge() {
    long now = ageNanos.getAsLong();
    if (!open.isEmpty()) {
      stage(open).nanos += now - chargedNanos;
    }
    chargedNanos = now;
  }

  private Stage stage(String name) {
    boolean hasRoom = stages.size() < MOST_STAGES - 1 || stages.containsKey(name);
    return stages.computeIfAbsent(hasRoom ? name : "other stages", _ -> new Stage());
  }
}
