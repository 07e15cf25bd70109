package tessera.testkit.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.protocol.Event;
import tessera.protocol.Failure;
import tessera.protocol.JarPart;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Volumes;
import tessera.protocol.encoding.Bytes;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** A job as {@code tessera run} sees it: submitted, and then watched until it stops. */
public final class Submission {
  private final World world;
  private final SimulatedClient client;
  private JobSpec spec;
  private final List<Event> events = new ArrayList<>();
  private final List<Consumer<Event>> listeners = new ArrayList<>();
  private final List<Runnable> onStop = new ArrayList<>();
  private JobState state = JobState.WAITING;
  private Optional<Failure> failure = Optional.empty();
  private boolean accepted;

  public Submission(Cluster cluster, JobSpec spec) {
    this.spec = spec;
    world = cluster.world();
    client = new SimulatedClient(cluster, "client-of-" + spec.name(), 2 * EventQueue.SECOND);
    cluster.expect(this);
  }

  public JobSpec spec() {
    return spec;
  }

  public JobState state() {
    return state;
  }

  public Optional<Failure> failure() {
    return failure;
  }

  public List<Event> events() {
    return events;
  }

  public boolean accepted() {
    return accepted;
  }

  public void onEvent(Consumer<Event> listener) {
    listeners.add(listener);
  }

  /** Runs the action whenever the client hears that this round has ended, so also in a replay. */
  public void onRound(int round, Runnable action) {
    Optional<String> number = Optional.of(Integer.toString(round));
    onEvent(
        event -> {
          if (event.kind().equals("round") && event.get("round").equals(number)) {
            action.run();
          }
        });
  }

  public void onStop(Runnable action) {
    onStop.add(action);
  }

  public void submit() {
    client.ask(submission(), this::handle);
  }

  private Request submission() {
    Volumes volumes = Volumes.seenByClient(spec, client.machine().mounts());
    return new Request.Submit(spec.withVolumes(volumes).withJarDigest());
  }

  /** The machine that submits it. */
  public Machine machine() {
    return client.machine();
  }

  /** Submits another job in the place of this one, which has stopped. */
  public void replace(JobSpec next) {
    spec = next;
    state = JobState.WAITING;
    accepted = false;
    events.clear();
    submit();
  }

  /** Continues a job that has failed, or submits one again that was refused. */
  public void resume() {
    state = accepted ? JobState.RECOVERING : JobState.WAITING;
    failure = Optional.empty();
    Request request = accepted ? new Request.Resume(spec.name()) : submission();
    world.eventQueue().after(EventQueue.SECOND, () -> client.ask(request, this::handle));
  }

  public void cancel() {
    client.ask(
        new Request.Cancel(spec.name()),
        reply -> {
          // Watching ended if the job had failed.
          if (state == JobState.FAILED) {
            state = JobState.WAITING;
            failure = Optional.empty();
            handle(reply);
          }
        });
  }

  private void upload(Reply reply) {
    switch (reply) {
      case Reply.JarMissing(int offset) -> {
        JarPart part = JarPart.of(Bytes.sha256(spec.jar()), spec.jar(), offset);
        client.ask(new Request.PutJar(part), this::upload);
      }
      case Reply.Accepted _ -> submit();
      default -> handle(reply);
    }
  }

  private void handle(Reply reply) {
    switch (reply) {
      case Reply.JarMissing _ -> {
        upload(reply);
        return;
      }
      case Reply.Accepted _ -> accepted = true;
      case Reply.Progress progress -> {
        progress.events().forEach(this::add);
        state = progress.state();
        failure = progress.failure();
      }
      case Reply.Refused refused -> {
        state = JobState.FAILED;
        failure = Optional.of(refused.failure());
      }
      default -> throw new IllegalStateException(spec.name() + " was answered with " + reply);
    }
    if (state.stopped()) {
      world.log(spec.name() + " is " + state + failure.map(why -> ": " + why.message()).orElse(""));
      onStop.forEach(Runnable::run);
    } else {
      long seen = events.isEmpty() ? 0 : events.getLast().serial();
      client.ask(new Request.Watch(spec.name(), seen), this::handle);
    }
  }

  private void add(Event event) {
    events.add(event);
    world.log(spec.name() + ": " + event);
    world.reach("event: " + event.kind());
    listeners.forEach(listener -> listener.accept(event));
  }
}
