package tessera.cli.plan;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.StringJoiner;
import tessera.cli.command.Json;
import tessera.cli.command.Numbers;

/** What {@code plan} prints about so many workers, each with a heap of this size. */
record PlanText(Sizing sizing, int workers, long heapBytes) {
  Json asJson() {
    Forecast forecast = sizing.forecast();
    Json tables = new Json();
    forecast.tableBytes(workers).forEach(tables::put);
    Json plan = new Json();
    forecast.counts().forEach(plan::put);
    return plan.put("workers", workers)
        .put("tables", tables)
        .put("uncounted", forecast.uncounted())
        .put("table_bytes", sizing.tableBytes(workers))
        .put("round_bytes", sizing.roundBytes(workers))
        .put("peak_bytes", sizing.peakBytes(workers))
        .put("needed_heap_bytes", sizing.heapBytes(workers))
        .put("heap_bytes", heapBytes)
        .put("fewest_workers", sizing.fewestWorkers(heapBytes))
        .put("advised_workers", sizing.advisedWorkers(heapBytes));
  }

  String asText() {
    Forecast forecast = sizing.forecast();
    StringJoiner counts = new StringJoiner(" and ", "The input has about ", ".\n");
    forecast
        .counts()
        .forEach(
            (name, count) ->
                counts.add(Numbers.grouped(rounded(count)) + " " + name.replace('_', ' ')));
    StringJoiner text = new StringJoiner("\n").add(counts.toString());
    text.add("Memory, with --workers " + workers + ":");
    forecast.tableBytes(workers).forEach((table, bytes) -> text.add(row("table " + table, bytes)));
    text.add(
        row("the workers themselves", sizing.roundBytes(workers) - sizing.tableBytes(workers)));
    text.add(row("all, during rounds", sizing.roundBytes(workers)));
    text.add(row("all, at the peak", sizing.peakBytes(workers)));
    text.add(row("heap for each worker", sizing.heapBytes(workers)));
    if (!forecast.uncounted().isEmpty()) {
      text.add(
          "Not counted, as kernels decide their size: " + String.join(", ", forecast.uncounted()));
    }
    return text.add("")
        .add(
            "Workers with a heap of %s: at least %d, and %d to have room for losing some."
                .formatted(
                    Numbers.bytes(heapBytes),
                    sizing.fewestWorkers(heapBytes),
                    sizing.advisedWorkers(heapBytes)))
        .toString();
  }

  private static long rounded(long count) {
    return count < 100_000
        ? count
        : BigDecimal.valueOf(count).round(new MathContext(3)).longValue();
  }

  private static String row(String name, long bytes) {
    return "  %-24s %9s".formatted(name, Numbers.bytes(bytes));
  }
}
