package tessera.engine.port;

/** What one node is handed. */
public record Ports(
    Scheduler scheduler, Network network, FileStore files, ColumnFormat parquet, JobLoader jobs) {}
