package tessera.core.coordinator.job;

import tessera.core.coordinator.assignment.MemberRanks;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.coordinator.membership.Exclusions;
import tessera.core.coordinator.membership.FailureDetector;
import tessera.core.coordinator.membership.SlowMachines;
import tessera.core.metadata.Term;
import tessera.core.process.ProcessPool;
import tessera.core.rpc.Peers;
import tessera.core.shuffle.ShuffleSettings;
import tessera.core.spi.Environment;

/** What all of a leader's jobs share. */
public record LeaderContext(
    Environment environment,
    Peers peers,
    ProcessPool drivers,
    FailureDetector failureDetector,
    Exclusions exclusions,
    SlowMachines slowMachines,
    MemberRanks ranks,
    Term term,
    StorageCleanup storageCleanup,
    Catalog catalog,
    ShuffleSettings shuffleSettings) {}
