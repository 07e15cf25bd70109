package tessera.core.worker;

import java.util.List;
import tessera.core.spi.FileStore;
import tessera.protocol.Member;

/**
 * A worker's identity and configuration.
 *
 * @param stateDirectory a location in the worker's own {@link FileStore} that no other node uses
 * @param memoryBytes what all of its executors may take together
 * @param cores that its processes may use, however many threads it gives a job
 * @param controllers every controller's address
 */
public record WorkerSettings(
    Member member,
    long pid,
    String stateDirectory,
    long memoryBytes,
    int cores,
    List<String> controllers) {}
