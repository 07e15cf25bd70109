package tessera.gateway;

import io.grpc.Status;
import java.util.List;
import java.util.function.Function;
import tessera.client.Client;
import tessera.client.RequestException;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Request;
import tessera.jobs.frontier.Answer;
import tessera.jobs.frontier.Envelope;
import tessera.jobs.frontier.Frontier;

/** Sends envelopes to a frontier job in one call, and waits until their answers are saved. */
record JobCalls(Client client, String job) implements Function<List<Envelope>, List<Answer>> {

  @Override
  public List<Answer> apply(List<Envelope> envelopes) {
    List<byte[]> requests = envelopes.stream().map(Envelope.CODEC::encode).toList();
    try {
      Reply reply = Client.await(client.send(new Request.Call(job, Frontier.SERVICE, requests)));
      return ((Reply.Served) reply).replies().stream().map(Answer.CODEC::decode).toList();
    } catch (RequestException e) {
      throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
    }
  }
}
