package tessera.core.coordinator.job;

import tessera.core.coordinator.assignment.MemberRanks;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.health.FailureDetector;
import tessera.core.health.HealthLedger;
import tessera.core.metadata.Term;
import tessera.core.process.ProcessPool;
import tessera.core.rpc.Peers;
import tessera.core.shuffle.ShuffleSettings;
import tessera.core.spi.Environment;
import tessera.core.store.Store;
import tessera.core.task.TickClock;

/**
 * A leader's services, for the classes that assemble others. Those are given only what they use.
 */
public record LeaderContext(
    Environment environment,
    TickClock clock,
    Peers peers,
    ProcessPool drivers,
    FailureDetector failureDetector,
    HealthLedger health,
    MemberRanks ranks,
    Term term,
    StorageCleanup storageCleanup,
    Store store,
    Catalog catalog,
    ShuffleSettings shuffleSettings) {}
