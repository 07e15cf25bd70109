package tessera.frontier;

import java.util.Optional;
import tessera.api.Derived;
import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.PublishedInput;
import tessera.api.Tables;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Envelope;

/** The frontier job. It answers {@link Command}s until it is cancelled. */
public final class Frontier implements Job {
  /** The name that the job is run by. */
  public static final String CODE = "frontier";

  /** The service that takes an {@link Envelope} and answers with an {@link Answer}. */
  public static final String SERVICE = "commands";

  @Override
  public Program declare(Tables tables, Options options) {
    // Only the gateways use these options, but reading them here refuses bad ones at submit.
    Endpoint.from(options);
    FrontierTables saved = FrontierTables.declare(tables);
    Optional<PublishedInput> ranks = RankOrder.declare(tables, options);
    Derived<FrontierPartition> held =
        tables.derived("partition", partition -> new FrontierPartition(saved, ranks, partition));
    tables.service(
        SERVICE,
        Envelope.CODEC,
        Answer.CODEC,
        Envelope::partition,
        Math::floorMod,
        (partition, envelopes) -> partition.get(held).handle(partition, envelopes));
    return new Conversion(tables, saved, held)::convertAndServe;
  }
}
