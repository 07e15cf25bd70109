package tessera.frontier.grpc;

import io.grpc.Context;
import io.grpc.Status;
import java.util.List;
import java.util.Optional;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.frontier.Frontier;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Envelope;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/** A running frontier, as its gateway reaches it. */
@FunctionalInterface
interface FrontierJob {
  /**
   * Has the envelopes handled in one round, and returns their answers in the same order once those
   * are saved. Throws gRPC's UNAVAILABLE if they may not have been.
   */
  List<Answer> call(List<Envelope> envelopes);

  /**
   * This job in the client's cluster, and never a later one that has taken its name. Nothing is
   * sent for a gRPC call that has ended, since its crawler may have gone on at another gateway.
   */
  static FrontierJob of(JobSpec job, ProtocolClient client) {
    return envelopes -> {
      List<byte[]> requests = envelopes.stream().map(Envelope.CODEC::encode).toList();
      boolean isQuery =
          envelopes.stream().allMatch(each -> each.open().filter(Command::isQuery).isPresent());
      try {
        Request call =
            new Request.Call(
                job.name(), Optional.of(job.submission()), Frontier.SERVICE, requests, isQuery);
        Context crawler = Context.current();
        Reply reply = Client.await(client.onlyWhile(() -> !crawler.isCancelled()).send(call));
        return ((Reply.Served) reply).replies().stream().map(Answer.CODEC::decode).toList();
      } catch (RequestException e) {
        throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
      }
    };
  }
}
