package tessera.cli.http;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import tessera.api.Partitioner;
import tessera.api.ServedTable;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.cli.command.Json;
import tessera.client.Client;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/** Reads and updates of a {@link ServedTable} of a running job. */
final class ServedTableEndpoints {
  private ServedTableEndpoints() {}

  static Json get(ApiRequest request) {
    TableReply reply =
        call(request, List.of(new TableRequest.Get(key(request.path().get(2))))).getFirst();
    return new Json().put("value", reply instanceof TableReply.Value(long value) ? value : null);
  }

  static Json stamp(ApiRequest request) {
    // The role that sends updates has no other way to learn which job it sends them to.
    Request identify = new Request.Identify(request.name(), /* toControl= */ false);
    Reply.Identified job = (Reply.Identified) Client.await(request.leader().send(identify));
    return new Json()
        .put("submission", String.valueOf(job.submissions().getLast()))
        .put("stamp", String.valueOf(newStamp(request)));
  }

  /** An update without an id of its own gets one from the stamp, the nonce and its position. */
  static Json update(ApiRequest request) {
    JsonBody body = JsonBody.parse(request.body(), "updates", "stamp", "nonce");
    List<JsonBody> entries = body.objects("updates", "key", "value", "id");
    if (body.optionalText("stamp").isPresent() != body.optionalText("nonce").isPresent()) {
      throw ApiException.badRequest("give both stamp and nonce, or neither");
    }
    boolean allNamed = entries.stream().allMatch(entry -> entry.optionalText("id").isPresent());
    long stamp = allNamed ? 0 : body.optionalNumber("stamp").orElseGet(() -> newStamp(request));
    // Hashed, or a client that counts its nonces up would repeat the ids of its last request.
    long nonce =
        Partitioner.mix(
            body.optionalNumber("nonce").orElseGet(() -> ThreadLocalRandom.current().nextLong()));
    List<TableRequest> updates = new ArrayList<>();
    for (JsonBody entry : entries) {
      Optional<String> name = entry.optionalText("id");
      if (name.filter(String::isEmpty).isPresent()) {
        throw ApiException.badRequest("an id must not be empty");
      }
      TableRequest.Id id =
          name.isPresent()
              ? new TableRequest.NamedId(name.get())
              : new TableRequest.StampedId(stamp, nonce + updates.size());
      updates.add(new TableRequest.Update(key(entry.text("key")), entry.number("value"), id));
    }
    long job =
        submission(request)
            .orElseGet(
                () ->
                    request.names().submissionsMeantBy(request, /* toControl= */ false).getFirst());
    // Repeating an expired stamp cannot settle anything, so this is not an error to be retried.
    List<TableReply> replies = call(request, Optional.of(job), updates);
    return new Json()
        .put("saved", Collections.frequency(replies, new TableReply.Saved()))
        .put("expired", Collections.frequency(replies, new TableReply.Expired()))
        .put("refused", Collections.frequency(replies, new TableReply.NoSuchKey()));
  }

  private static long newStamp(ApiRequest request) {
    return ((TableReply.Stamp) call(request, List.of(new TableRequest.GetStamp())).getFirst())
        .value();
  }

  private static List<TableReply> call(ApiRequest request, List<TableRequest> requests) {
    return call(request, submission(request), requests);
  }

  private static List<TableReply> call(
      ApiRequest request, Optional<Long> submission, List<TableRequest> requests) {
    String service = ServedTable.serviceName(request.path().get(1));
    var table =
        request
            .leader()
            .service(request.name(), submission, service, TableRequest.CODEC, TableReply.CODEC);
    return Client.await(table.callAll(requests));
  }

  private static Optional<Long> submission(ApiRequest request) {
    return request.parameter("submission").map(text -> ApiRequest.parseLong("submission", text));
  }

  private static long key(String text) {
    if (text.matches("-?[0-9]{1,20}")) {
      BigInteger key = new BigInteger(text);
      if (key.bitLength() < Long.SIZE || (key.signum() > 0 && key.bitLength() == Long.SIZE)) {
        return key.longValue();
      }
    }
    throw ApiException.badRequest("a key must be a 64-bit integer, signed or not, and not " + text);
  }
}
