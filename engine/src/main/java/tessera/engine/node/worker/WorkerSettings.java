package tessera.engine.node.worker;

import java.util.List;
import tessera.engine.port.FileStore;
import tessera.engine.wire.Member;

/**
 * Who a worker is.
 *
 * @param stateDirectory a location in the worker's own {@link FileStore} that no other node uses
 * @param starved whether it begins because its previous incarnation ran out of memory
 * @param controllers every controller's address
 */
public record WorkerSettings(
    Member member, long pid, String stateDirectory, boolean starved, List<String> controllers) {}
