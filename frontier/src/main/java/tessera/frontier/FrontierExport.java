package tessera.frontier;

import com.google.protobuf.InvalidProtocolBufferException;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tessera.api.Column;
import tessera.api.Derived;
import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * Writes a line for each URL of a frontier. It is a batch job with the frontier's tables, which
 * {@code tessera frontier export} starts from a backup.
 */
public final class FrontierExport implements Job {
  /** The name that the job is run by. */
  public static final String CODE = "frontier-export";

  /** About so many bytes of URLs wait, so that their queues are read together. */
  private static final int BATCH_BYTES = 1 << 20;

  private static final int OVERHEAD_BYTES = 256;

  private static final List<Column> COLUMNS =
      List.of(
          new Column("url", Column.Type.TEXT),
          new Column("crawl", Column.Type.TEXT),
          new Column("queue", Column.Type.TEXT),
          new Column("state", Column.Type.TEXT),
          Column.int64("date"),
          new Column("metadata", Column.Type.TEXT));

  @Override
  public Program declare(Tables tables, Options options) {
    FrontierTables saved = FrontierTables.declare(tables);
    Derived<FrontierPartition> held =
        tables.derived(
            "partition", partition -> new FrontierPartition(saved, Optional.empty(), partition));
    Conversion conversion = new Conversion(tables, saved, held);
    Output output = tables.output(COLUMNS);
    var write =
        tables.kernel(
            "write", partition -> new Writer(partition, partition.get(held), output).writeAll());
    return controller -> {
      conversion.finish(controller);
      controller.pass(write);
    };
  }

  /** Goes through one partition's URLs as they lie, which on a disk is queue by queue. */
  private static final class Writer {
    private final FrontierPartition frontier;
    private final RoundWrites round;
    private final Output.Lines lines;
    private final Map<Integer, List<Map.Entry<Integer, StoredUrl>>> batch = new TreeMap<>();
    private int batchBytes;

    Writer(Partition partition, FrontierPartition frontier, Output output) {
      this.frontier = frontier;
      round = frontier.beginRound(partition);
      lines = partition.of(output);
    }

    void writeAll() {
      round.urls().forEachSaved(this::add);
      writeBatch();
    }

    private void add(long key, StoredUrl url) {
      if (!url.sameUrl(StoredUrl.TOMBSTONE)) {
        batch
            .computeIfAbsent(FrontierTables.upper(key), _ -> new ArrayList<>())
            .add(Map.entry((int) key, url));
        batchBytes += OVERHEAD_BYTES + url.rest().length() + url.metadata().length;
        if (batchBytes >= BATCH_BYTES) {
          writeBatch();
        }
      }
    }

    private void writeBatch() {
      for (Queue queue : frontier.queues.withNumbers(round, List.copyOf(batch.keySet()))) {
        if (!queue.isDeleted()) {
          batch
              .getOrDefault(queue.number, List.of())
              .forEach(each -> write(queue, each.getKey(), each.getValue()));
        }
      }
      frontier.queues.evict();
      batch.clear();
      batchBytes = 0;
    }

    private void write(Queue queue, int slot, StoredUrl url) {
      String state =
          frontier.leases.holds(queue, slot)
              ? "leased"
              : url.neverCompleted() ? "discovered" : url.finished() ? "finished" : "scheduled";
      lines
          .add(url.in(queue.name).text())
          .add(queue.name.crawl())
          .add(queue.name.key())
          .add(state)
          .add(url.date())
          .add(json(url.metadata()))
          .endLine();
    }
  }

  /** An object with a list of strings for each name, in the order of the names. */
  private static String json(byte[] metadata) {
    if (metadata.length == 0) {
      return "{}";
    }
    try {
      return new TreeMap<>(URLInfo.parseFrom(metadata).getMetadataMap())
          .entrySet().stream()
              .map(each -> quoted(each.getKey()) + ":" + json(each.getValue().getValuesList()))
              .collect(Collectors.joining(",", "{", "}"));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String json(List<String> values) {
    return values.stream().map(FrontierExport::quoted).collect(Collectors.joining(",", "[", "]"));
  }

  private static String quoted(String text) {
    StringBuilder out = new StringBuilder("\"");
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      if (next < ' ') {
        out.append("\\u%04x".formatted((int) next));
      } else {
        out.append(next == '"' || next == '\\' ? "\\" : "").append(next);
      }
    }
    return out.append('"').toString();
  }
}
