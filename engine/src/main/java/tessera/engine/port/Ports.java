package tessera.engine.port;

/** What one node is handed. */
public record Ports(
    Scheduler scheduler, Network network, FileStore files, OutputServices output, JobLoader jobs) {}
