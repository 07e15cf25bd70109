package tessera.core.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import tessera.api.Partition;
import tessera.api.Service;
import tessera.core.job.Declarations;
import tessera.core.job.RoundCommand.Call;

/** One worker's outside requests for a round, and their replies. */
final class ServiceCalls {
  private final Declarations job;

  /** By partition and then service, each list in the order of arrival. */
  private final Map<Integer, Map<Integer, List<Call>>> calls = new TreeMap<>();

  private final Map<Integer, byte[]> replies = new ConcurrentHashMap<>();

  ServiceCalls(Declarations job, List<Call> arrived) {
    this.job = job;
    for (Call call : arrived) {
      calls
          .computeIfAbsent(call.partition(), _ -> new TreeMap<>())
          .computeIfAbsent(call.service(), _ -> new ArrayList<>())
          .add(call);
    }
  }

  /** The partitions that have requests. */
  int[] partitions() {
    return calls.keySet().stream().mapToInt(Integer::intValue).toArray();
  }

  Map<Integer, byte[]> replies() {
    return replies;
  }

  void handle(Partition partition) {
    calls
        .getOrDefault(partition.index(), Map.of())
        .forEach((service, list) -> handle(job.allServices().get(service), partition, list));
  }

  private <Q, R> void handle(Service<Q, R> service, Partition partition, List<Call> list) {
    List<Q> requests =
        list.stream().map(call -> service.requestCodec().decode(call.request())).toList();
    List<R> answers = service.handler().handle(partition, requests);
    if (answers.size() != list.size()) {
      throw new IllegalStateException(
          "service \"%s\" gave %d replies to %d requests"
              .formatted(service.name(), answers.size(), list.size()));
    }
    int next = 0;
    for (R answer : answers) {
      replies.put(list.get(next++).id(), service.replyCodec().encode(answer));
    }
  }
}
