package tessera.simulation.invariant;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import tessera.core.rpc.Permissions;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/** What the replies on the network show of the checkpoints that clients have been answered from. */
final class AnsweredCalls implements Observer {
  private record Attempt(Machine client, long id) {}

  private record Sent(String job, long afterCheckpoint, boolean onlyReads, boolean isQuery) {}

  private final Cluster cluster;
  private final ToLongFunction<String> recordedCheckpoint;
  private final ObjLongConsumer<String> acknowledged;
  private final Map<Attempt, Sent> open = new HashMap<>();

  /** For each job, the least id that the latest checkpoint which a client has seen can have. */
  private final Map<String, Long> shown = new HashMap<>();

  /** {@code acknowledged} takes an update's job, and the checkpoint after which it was sent. */
  AnsweredCalls(
      Cluster cluster,
      ToLongFunction<String> recordedCheckpoint,
      ObjLongConsumer<String> acknowledged) {
    this.acknowledged = acknowledged;
    this.cluster = cluster;
    this.recordedCheckpoint = recordedCheckpoint;
  }

  /** Whether a call was served from a later checkpoint than this. */
  boolean anyIsLaterThan(String job, long checkpoint) {
    return shown.getOrDefault(job, 0L) > checkpoint;
  }

  @Override
  public void sent(Machine from, Machine to, ByteBuffer frame) {
    if (cluster.isWorker(from) || cluster.isWorker(to)) {
      return;
    }
    Message message = Frames.decode(frame).message();
    if (message instanceof Message.ClientRequest(long id, Request.Call call)) {
      open.put(
          new Attempt(from, id),
          new Sent(
              call.job(),
              recordedCheckpoint.applyAsLong(call.job()),
              Permissions.onlyReads(call),
              Permissions.isQuery(call)));
    } else if (message instanceof Message.ClientReply(long id, Reply reply)) {
      Sent call = open.remove(new Attempt(to, id));
      if (call != null && reply instanceof Reply.Served) {
        shown.merge(call.job, leastCheckpointShownBy(call), Math::max);
        if (!call.onlyReads && !call.isQuery) {
          acknowledged.accept(call.job, call.afterCheckpoint);
        }
      }
    }
  }

  /**
   * A call is served from a checkpoint that follows it. Only a query may be served from the one
   * before, and is taken to be only if no other has been recorded yet.
   */
  private long leastCheckpointShownBy(Sent call) {
    boolean isFromSame =
        call.isQuery && recordedCheckpoint.applyAsLong(call.job) == call.afterCheckpoint;
    return isFromSame ? call.afterCheckpoint : call.afterCheckpoint + 1;
  }
}
