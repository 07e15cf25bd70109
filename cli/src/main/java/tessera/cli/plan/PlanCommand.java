package tessera.cli.plan;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.api.Job;
import tessera.cli.bundled.BundledJobs;
import tessera.cli.bundled.JobChoice;
import tessera.cli.command.Action;
import tessera.core.job.Arguments;
import tessera.core.job.Declarations;
import tessera.formats.Storage;
import tessera.server.WorkerMemory;

/** {@code tessera plan}. */
@Command(
    name = "plan",
    description =
        "Samples a job's input, and estimates the memory, disk space and machines that it needs.",
    customSynopsis = {
      "tessera plan JOB [OPTIONS]",
      "       tessera plan --jar FILE CLASS [OPTIONS]"
    },
    footer = {
      "%nIt takes a job as \"run\" does, and needs no --output.",
      "%nExamples:",
      "  tessera plan pagerank --input hdfs://nn/links --heap 12g",
      "  tessera plan components --input links --workers 4 --json",
      "  tessera plan frontier --port 7071 --entries 20000M --entry-bytes 70 --heap 12g"
    })
public final class PlanCommand implements Action {
  /** What a worker takes by default of a machine with 4 GiB. */
  private static final long USUAL_HEAP_BYTES = WorkerMemory.defaultHeapBytes(4L << 30);

  private static final long MAX_TABLE_BYTES = 1L << 56;

  @Mixin JobChoice job = new JobChoice();

  @Option(
      names = "--heap",
      paramLabel = "SIZE",
      description = "Each worker's, such as 12g. Default: that of a machine with 4 GiB.")
  String heap = "";

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Plans for this many. Default: as many as are advised.")
  int workers;

  @Option(
      names = "--entries",
      paramLabel = "COUNT",
      description = "How many the tables with keys of their own will hold, such as 500M.")
  String entries = "";

  @Option(
      names = "--entry-bytes",
      paramLabel = "N",
      description = "The mean size of their keys and values together. Default: 64.")
  int entryBytes = 64;

  @Option(names = "--json", description = "Prints one JSON object.")
  boolean json;

  /** Whatever {@code plan} does not know is passed on to the job. */
  public static CommandLine parser() {
    return new CommandLine(new PlanCommand()).setUnmatchedOptionsArePositionalParams(true);
  }

  @Override
  public void perform() throws IOException {
    long heapBytes = heap.isEmpty() ? USUAL_HEAP_BYTES : WorkerMemory.parseSize("--heap", heap);
    if (heapBytes < Forecast.MIN_HEAP_BYTES) {
      throw new BadInputException("--heap: a worker needs at least 128m, found \"" + heap + "\"");
    }
    long count =
        entries.isEmpty()
            ? 0
            : new Arguments(List.of("--entries=" + entries), "/")
                .integer("--entries", 1, MAX_TABLE_BYTES / entryBytes);
    Forecast forecast = Forecast.of(declare(), Storage.files(), count, entryBytes);
    if (forecast.counts().isEmpty()) {
      throw new BadInputException(job.code() + " has no input to sample; give --entries");
    }
    int planned = workers > 0 ? workers : forecast.advisedWorkers(heapBytes);
    PlanText advice = new PlanText(forecast, planned, heapBytes);
    if (json) {
      advice.asJson().print();
    } else {
      System.out.println(advice.asText());
    }
  }

  private Declarations declare() throws IOException {
    String code = job.code();
    byte[] jar = job.readJar();
    String here = Path.of("").toAbsolutePath().toString();
    List<String> options = new ArrayList<>(job.arguments());
    try {
      return declare(BundledJobs.loader().load(code, jar), new Arguments(options, here));
    } catch (BadInputException e) {
      // Only the job knows whether it takes an output, and one that does not would refuse it.
      if (!String.valueOf(e.getMessage()).endsWith("needs the option --output")) {
        throw e;
      }
      options.add("--output=never-written");
      return declare(BundledJobs.loader().load(code, jar), new Arguments(options, here));
    }
  }

  private static Declarations declare(Job code, Arguments arguments) throws IOException {
    Declarations declared = Declarations.of(code, arguments);
    for (Input<?> input : declared.allInputs()) {
      arguments.refuseIfSlashMatters(input.locations(), Storage.files());
    }
    return declared;
  }
}
