package tessera.gateway;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import tessera.jobs.frontier.Answer;
import tessera.jobs.frontier.Command;
import tessera.jobs.frontier.Envelope;
import tessera.jobs.frontier.QueueName;

/** A frontier's partitions. Every method waits for saved answers, or throws gRPC's UNAVAILABLE. */
final class Shards {
  private final Function<List<Envelope>, List<Answer>> job;
  private volatile int count;

  Shards(Function<List<Envelope>, List<Answer>> job) {
    this.job = job;
  }

  int count() {
    if (count == 0) {
      Answer answer = job.apply(List.of(Envelope.of(0, 0, new Command.IsActive()))).getFirst();
      count = ((Answer.Resized) answer).partitions();
    }
    return count;
  }

  int of(QueueName queue) {
    return queue.partition(count());
  }

  /** Gives each partition its command, and returns the answers in the order of the partitions. */
  <A extends Answer> Map<Integer, A> ask(Map<Integer, ? extends Command> commands, Class<A> kind) {
    int partitions = count();
    List<Envelope> unanswered = new ArrayList<>();
    commands.forEach((shard, command) -> unanswered.add(Envelope.of(shard, partitions, command)));
    Map<Integer, A> answers = new TreeMap<>();
    while (!unanswered.isEmpty()) {
      Iterator<Envelope> asked = unanswered.iterator();
      for (Answer answer : job.apply(List.copyOf(unanswered))) {
        int shard = asked.next().partition();
        if (kind.isInstance(answer)) {
          answers.put(shard, kind.cast(answer));
        } else if (!(answer instanceof Answer.Later)) {
          throw Status.UNAVAILABLE
              .withDescription("another job has taken this frontier's name: " + answer)
              .asRuntimeException();
        }
      }
      unanswered.removeIf(envelope -> answers.containsKey(envelope.partition()));
    }
    return answers;
  }

  <A extends Answer> A ask(int shard, Command command, Class<A> kind) {
    return ask(Map.of(shard, command), kind).values().iterator().next();
  }

  <A extends Answer> Map<Integer, A> askAll(Command command, Class<A> kind) {
    return ask(toAll(command), kind);
  }

  <C extends Command> Map<Integer, C> toAll(C command) {
    Map<Integer, C> commands = new LinkedHashMap<>();
    for (int shard = 0; shard < count(); shard++) {
      commands.put(shard, command);
    }
    return commands;
  }
}
