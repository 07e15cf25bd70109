package tessera.core.spi;

import tessera.protocol.spi.Network;
import tessera.protocol.spi.Scheduler;

/** Everything that a node gets from outside: real implementations, or simulated ones. */
public record Environment(
    Scheduler scheduler,
    Network network,
    FileStore files,
    LocalDisk disk,
    OutputServices output,
    JobLoader jobs) {}
