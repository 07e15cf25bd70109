package org.example;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Hosts;
import tessera.api.Job;
import tessera.api.KeyHash;
import tessera.api.Lifetime;
import tessera.api.ObjectTable;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Records;
import tessera.api.Tables;

/**
 * PageRank as in the Piccolo paper (Power and Li, OSDI 2010): links and ranks are tables keyed by
 * URL. A line of input is {@code source target}. Ranks start at 1, and a page without links passes
 * nothing on. The output is {@code url rank}, for each page that has links. {@code --by-site} keeps
 * each site in one partition, but for the hosts that {@code --large-sites} lists with commas.
 */
public final class UrlRank implements Job {
  static final double DAMPING = 0.85;

  private record Link(String source, String target) {}

  @Override
  public Program declare(Tables tables, Options options) {
    long rounds = options.integer("--rounds", 1, 1000, 10);
    List<String> largeSites = List.of(options.optionalText("--large-sites").orElse("").split(","));
    // --by-site keeps most updates within a partition. Off because on one machine it took 26.7 s
    // against 25.3 s. Try it where the network is the limit, which was not measured. See
    // journal/decisions/merging-objects.md.
    ToLongFunction<String> placement =
        options.flag("--by-site") ? Hosts.spreading(largeSites) : new KeyHash<>(Codec.STRING);
    Records<Link> input =
        Records.declare(
            tables,
            "input",
            Records.columns(
                FileInput.from(options),
                List.of("source", "target"),
                row -> new Link(row.getString(0), row.getString(1))));
    ObjectTable<String, List<String>> links =
        tables.objects(
            "links",
            Codec.STRING,
            Codec.listOf(Codec.STRING),
            placement,
            Partitioner.hash(),
            UrlRank::join,
            Lifetime.JOB);
    ObjectTable<String, Double> received =
        tables.objects(
            "received",
            Codec.STRING,
            Codec.DOUBLE,
            placement,
            Partitioner.hash(),
            Double::sum,
            Lifetime.ROUND);
    Output output = tables.output();

    var load =
        tables.kernel(
            "load",
            partition -> {
              var view = partition.of(links);
              partition.of(input).forEach(link -> view.update(link.source, List.of(link.target)));
            });
    var spread =
        tables.kernel(
            "spread",
            Codec.BOOLEAN,
            (partition, first) -> {
              var ranks = partition.of(received);
              partition
                  .of(links)
                  .forEach(
                      (page, targets) -> {
                        Double share = (first ? 1 : rank(ranks, page)) / targets.size();
                        targets.forEach(target -> ranks.update(target, share));
                      });
            });
    var write =
        tables.kernel(
            "write",
            partition -> {
              var ranks = partition.of(received);
              Output.Lines lines = partition.of(output);
              partition
                  .of(links)
                  .forEach((page, _) -> lines.add(page).add(rank(ranks, page)).endLine());
            });

    return controller -> {
      controller.round(load);
      for (long round = 0; round < rounds; round++) {
        controller.round(spread, round == 0);
      }
      controller.pass(write);
    };
  }

  private static double rank(ObjectTable.View<String, Double> received, String page) {
    return 1 - DAMPING + DAMPING * received.get(page).orElse(0.0);
  }

  private static List<String> join(List<String> one, List<String> other) {
    List<String> both = new ArrayList<>(one);
    both.addAll(other);
    return both;
  }
}
