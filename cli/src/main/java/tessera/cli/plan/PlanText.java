package tessera.cli.plan;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Map;
import java.util.StringJoiner;
import tessera.cli.command.Json;
import tessera.cli.command.Numbers;

/** What {@code plan} prints about so many workers, each with a heap of this size. */
record PlanText(Forecast forecast, int workers, long heapBytes) {
  Json asJson() {
    Json plan = new Json();
    forecast.counts().forEach(plan::put);
    return plan.put("workers", workers)
        .put("uncounted", forecast.uncounted())
        .put("advice", forecast.advice())
        .put("table_bytes", forecast.tableBytes())
        .put("replicated_bytes", forecast.onEachWorker())
        .put("disk_bytes", forecast.diskBytes() + forecast.spilledBytes())
        .put("spilled_bytes", forecast.spilledBytes())
        .put("needed_heap_bytes", forecast.heapBytes(workers))
        .put("heap_bytes", heapBytes)
        .put("fewest_workers", forecast.fewestWorkers(heapBytes))
        .put("advised_workers", forecast.advisedWorkers(heapBytes));
  }

  String asText() {
    StringJoiner counts =
        new StringJoiner(
            " and ",
            forecast.spilledBytes() > 0 ? "The job has about " : "The input has about ",
            ".\n");
    for (Map.Entry<String, Long> count : forecast.counts().entrySet()) {
      counts.add(
          Numbers.grouped(rounded(count.getValue())) + " " + count.getKey().replace('_', ' '));
    }
    StringJoiner text = new StringJoiner("\n").add(counts.toString());
    text.add(row("Tables in memory", forecast.tableBytes()));
    if (forecast.onEachWorker() > 0) {
      text.add(row("And on every worker", forecast.onEachWorker()));
    }
    text.add(row("Input on local disks", forecast.diskBytes()));
    if (forecast.spilledBytes() > 0) {
      text.add(row("Tables on local disks", forecast.spilledBytes()));
    }
    text.add("For each worker, with --workers " + workers + ":");
    text.add(row("  heap, at least", forecast.heapBytes(workers)));
    text.add(row("  free disk space", (forecast.diskBytes() + forecast.spilledBytes()) / workers));
    if (!forecast.uncounted().isEmpty()) {
      text.add(
          "Not counted, as kernels decide their size: " + String.join(", ", forecast.uncounted()));
    }
    String advice = "Workers with a heap of %s: at least %d, and %d to have room for losing some.";
    int fewest = forecast.fewestWorkers(heapBytes);
    int advised = forecast.advisedWorkers(heapBytes);
    text.add("").add(advice.formatted(Numbers.bytes(heapBytes), fewest, advised));
    forecast.advice().forEach(line -> text.add("Advice: " + line + "."));
    return text.toString();
  }

  private static long rounded(long count) {
    return count < 100_000
        ? count
        : BigDecimal.valueOf(count).round(new MathContext(3)).longValue();
  }

  private static String row(String name, long bytes) {
    return "%-24s %9s".formatted(name, Numbers.bytes(bytes));
  }
}
