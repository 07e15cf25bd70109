package tessera.cli.bundled;

import java.util.List;
import java.util.Optional;
import tessera.client.ProtocolClient;
import tessera.core.job.Arguments;
import tessera.protocol.JobSpec;
import tessera.protocol.KeptInfo;

/** An export of a kept graph takes all its columns, unless it is given some. */
public final class ExportDefaults {
  private ExportDefaults() {}

  /** Once there are more, {@code --attach} takes the earlier export for outdated. */
  public static JobSpec addTo(JobSpec job, ProtocolClient client) {
    if (!job.code().equals("graph-export")) {
      return job;
    }
    Arguments given = new Arguments(job.arguments(), job.directory());
    Optional<String> graph = given.optionalText("--graph");
    if (graph.isEmpty() || given.optionalText("--columns").isPresent()) {
      return job;
    }
    List<String> all =
        client.kept(graph.get()).columns().stream().map(KeptInfo.Piece::name).toList();
    return all.isEmpty() ? job : job.withInferred(List.of("--columns=" + String.join(",", all)));
  }
}
