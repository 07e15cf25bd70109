package tessera.core.spi;

import tessera.protocol.spi.Network;
import tessera.protocol.spi.Scheduler;

/** What one node is handed. */
public record Environment(
    Scheduler scheduler, Network network, FileStore files, OutputServices output, JobLoader jobs) {}
