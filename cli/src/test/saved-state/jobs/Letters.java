import tessera.api.*;

/** A user's serving job whose state is a mailbox. "sums" answers with the sum of a key's messages. */
public final class Letters implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Mailbox letters = tables.mailbox("letters", Partitioner.hash(), 1, Lifetime.JOB);
    var send =
        tables.kernel("send", partition -> partition.of(letters).send(0, 1L << partition.index()));
    tables.service(
        ServedTable.serviceName("sums"),
        TableRequest.CODEC,
        TableReply.CODEC,
        request -> 0,
        Partitioner.hash(),
        (partition, requests) -> {
          long sum = 0;
          Mailbox.Reader reader = partition.of(letters).read();
          while (reader.nextKey()) {
            while (reader.nextMessage()) {
              sum += reader.get(0);
            }
          }
          TableReply reply = new TableReply.Value(sum);
          return requests.stream().map(request -> reply).toList();
        });
    return controller -> {
      controller.pass(send);
      controller.serveForever();
    };
  }
}
