package tessera.core.spi;

/** What one node is handed. */
public record Environment(
    Scheduler scheduler, Network network, FileStore files, OutputServices output, JobLoader jobs) {}
