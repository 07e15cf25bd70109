package tessera.cli.plan;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.bundled.BundledJobs;
import tessera.cli.command.Action;
import tessera.cli.command.Numbers;
import tessera.engine.forecast.Forecast;
import tessera.engine.job.Arguments;
import tessera.engine.job.Declarations;
import tessera.engine.port.FileStore;
import tessera.engine.wire.Json;
import tessera.storage.Storage;

/** {@code tessera plan}. */
@Command(
    name = "plan",
    description = "Samples a job's input, and estimates the memory and the machines that it needs.",
    customSynopsis = {
      "tessera plan JOB [OPTIONS]",
      "       tessera plan --jar FILE CLASS [OPTIONS]"
    },
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  tessera plan pagerank --input hdfs://nn/links --heap 12g",
      "  tessera plan components --input links --workers 4 --json"
    })
public final class PlanCommand implements Action {
  /** What a worker takes by default of a machine with 4 GiB. */
  private static final long USUAL_HEAP_BYTES = (4L << 30) * 72 / 100;

  @Parameters(
      arity = "1..*",
      paramLabel = "JOB",
      description = "The job and its options, as for \"run\". It needs no --output.")
  List<String> words = List.of();

  @Option(names = "--jar", paramLabel = "FILE", description = "Holds the job's class.")
  @Nullable Path jar;

  @Option(
      names = "--heap",
      paramLabel = "SIZE",
      description = "Each worker's, such as 12g. Default: that of a machine with 4 GiB.")
  String heap = "";

  @Option(
      names = "--workers",
      paramLabel = "N",
      converter = Numbers.Positive.class,
      description = "Plans for this many. Default: as many as are advised.")
  int workers;

  @Option(names = "--json", description = "Prints one JSON object.")
  boolean json;

  /** Whatever {@code plan} does not know is passed on to the job. */
  public static CommandLine parser() {
    return new CommandLine(new PlanCommand()).setUnmatchedOptionsArePositionalParams(true);
  }

  @Override
  public void perform() throws IOException {
    long heapBytes = heapBytes();
    FileStore files = Storage.files();
    Forecast forecast = new Forecast(declare(), files, Storage.links(files));
    if (forecast.counts().isEmpty()) {
      throw new BadInputException(words.getFirst() + " has no input to sample");
    }
    Sizing sizing = new Sizing(forecast);
    int planned = workers > 0 ? workers : sizing.advisedWorkers(heapBytes);
    System.out.println(
        json ? asJson(sizing, planned, heapBytes) : asText(sizing, planned, heapBytes));
  }

  private Declarations declare() throws IOException {
    if (jar != null && !Files.isRegularFile(jar)) {
      throw new BadInputException(jar + ": no such file");
    }
    byte[] code = jar == null ? new byte[0] : Files.readAllBytes(jar);
    List<String> options = new ArrayList<>(words.subList(1, words.size()));
    try {
      return declare(code, options);
    } catch (BadInputException e) {
      if (!String.valueOf(e.getMessage()).endsWith("needs the option --output")) {
        throw e;
      }
      options.add("--output=never-written");
      return declare(code, options);
    }
  }

  private Declarations declare(byte[] code, List<String> options) {
    Arguments arguments = new Arguments(options, Path.of("").toAbsolutePath().toString());
    return new Declarations(BundledJobs.loader().load(words.getFirst(), code), arguments);
  }

  private long heapBytes() {
    if (heap.isEmpty()) {
      return USUAL_HEAP_BYTES;
    } else if (!heap.matches("\\d{1,6}(\\.\\d+)?[mMgG]")) {
      throw new BadInputException(
          "--heap: expected a size such as 900m or 12g, found \"" + heap + "\"");
    }
    long unit = heap.matches(".*[mM]") ? 1 << 20 : 1 << 30;
    return (long) (Double.parseDouble(heap.substring(0, heap.length() - 1)) * unit);
  }

  private static String asJson(Sizing sizing, int workers, long heapBytes) {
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
        .put("advised_workers", sizing.advisedWorkers(heapBytes))
        .toString();
  }

  private static String asText(Sizing sizing, int workers, long heapBytes) {
    Forecast forecast = sizing.forecast();
    StringJoiner counts = new StringJoiner(" and ", "The input has about ", ".\n");
    forecast
        .counts()
        .forEach((name, count) -> counts.add(Numbers.grouped(rounded(count)) + " " + name));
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
