package tessera.core.coordinator;

import java.util.List;
import java.util.stream.Stream;
import tessera.core.rpc.RequestClient;
import tessera.core.spi.Environment;
import tessera.core.store.FileCopier;
import tessera.core.store.Holders;
import tessera.core.store.WorkerStore;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Request;
import tessera.protocol.spi.Network.Connection;

/**
 * A controller's disk as a holder of saved files, while too few workers can take them. It runs a
 * worker's {@link WorkerStore} and {@link FileCopier}, so its files are written, read, verified and
 * deleted as any others. Runs on the event loop.
 */
final class ControllerDisk {

  private final Environment environment;
  private final Member holder;
  private final WorkerStore store;
  private final FileCopier copier;
  private MetadataVersion followed = new MetadataVersion(0, 0, 0);

  /** {@code heartbeat} sends the {@link #report} now. */
  ControllerDisk(
      Environment environment,
      ControllerSettings settings,
      RequestClient requests,
      Runnable heartbeat) {
    this.environment = environment;
    String name = Holders.nameOfDisk(settings.name());
    holder = new Member(name, settings.incarnation(), environment.network().address(), "", 0, 0);
    store = new WorkerStore(environment, requests, settings.stateDirectory());
    copier = new FileCopier(environment.scheduler(), store, name, heartbeat);
  }

  void tick() {
    store.tick();
  }

  /** A report without results, since each of those is to be taken only by {@link #report}. */
  Message.DiskReport identity() {
    return new Message.DiskReport(holder, environment.disk().machine(), List.of());
  }

  Message.DiskReport report() {
    return new Message.DiskReport(
        holder,
        environment.disk().machine(),
        Stream.concat(copier.reports().stream(), store.missing().stream()).toList());
  }

  /** Ignores a deposed leader, and tasks that an earlier process may have finished. */
  void follow(Message.Directive directive) {
    MetadataVersion version = directive.version();
    if (directive.route().worker().equals(holder)
        && version.term() >= followed.term()
        && version.revision() >= followed.revision()) {
      followed = version;
      store.sweep(directive);
      copier.follow(directive);
    }
  }

  void serve(Connection asker, long id, Request.ReadRange read) {
    store.serve(asker, id, read);
  }
}
