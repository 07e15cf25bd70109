package tessera.cli.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import tessera.cli.cluster.ThrowawayCluster;
import tessera.cli.command.Action;
import tessera.cli.generate.GenerateCommand;
import tessera.client.ProtocolClient;
import tessera.protocol.JobSpec;

/**
 * {@code tessera train}: two small jobs from files to files, on numbers and on URLs, during which
 * each kind of process records the classes that it needs. The launcher turns those records into the
 * JVM's start-up caches.
 */
@Command(
    name = "train",
    description = "Makes the caches that let Tessera start quickly. Repeat it after changing JDK.")
public final class TrainCommand implements Action {
  private static final int WORKERS = 2;

  @Override
  public void perform() throws IOException {
    ThrowawayCluster cluster = new ThrowawayCluster(WORKERS, 2, WORKERS);
    Path numbers = cluster.directory().path().resolve("numbers");
    Path urls = cluster.directory().path().resolve("urls");
    generate(numbers, "--shape=crawl", "--links=4M");
    generate(urls, "--shape=sites", "--links=2M", "--ids=urls", "--rows");
    RunCommand first = pageRank(numbers, "--events=" + numbers + ".events");
    JobSpec second =
        pageRank(urls, "--ids=text", "--rows", "--output-format=parquet").job.spec("urls", WORKERS);
    Progress progress = Progress.onStandardError();
    first.events.open();
    new LocalRun(cluster, first.job.spec("numbers", WORKERS), progress)
        .run(
            first.events::append,
            () -> {
              try (ProtocolClient client = ProtocolClient.connect(cluster.directory())) {
                client.submit(second);
                new JobFollower(client, second.name(), progress, cluster::collapse).follow(_ -> {});
              }
              cluster.retire();
            });
  }

  private static void generate(Path output, String... options) throws IOException {
    CommandLine generate = new CommandLine(new GenerateCommand());
    generate.parseArgs(join(options, "graph", "--compression=zstd", "--output=" + output));
    Objects.requireNonNull(generate.getSubcommands().get("graph")).<Action>getCommand().perform();
  }

  private static RunCommand pageRank(Path input, String... options) {
    RunCommand run = new RunCommand();
    String output = "--output=" + input + ".ranks";
    RunCommand.parser(run)
        .parseArgs(join(options, "pagerank", "--input=" + input, output, "--checkpoint-every=5"));
    return run;
  }

  private static String[] join(String[] last, String... first) {
    return Stream.concat(Stream.of(first), Stream.of(last)).toArray(String[]::new);
  }
}
