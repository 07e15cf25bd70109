package tessera.engine.recovery;

import tessera.engine.assignment.Seating;
import tessera.engine.catalog.Catalog;
import tessera.engine.exchange.Tuning;
import tessera.engine.membership.Exclusions;
import tessera.engine.membership.Roster;
import tessera.engine.membership.SlowMachines;
import tessera.engine.port.Ports;
import tessera.engine.process.ProcessPool;
import tessera.engine.record.Term;
import tessera.engine.transport.Peers;

/** What all of a leader's jobs share. */
public record Cluster(
    Ports ports,
    Peers peers,
    ProcessPool drivers,
    Roster roster,
    Exclusions exclusions,
    SlowMachines slowMachines,
    Seating seating,
    Term term,
    Leftovers leftovers,
    Catalog catalog,
    Tuning tuning) {}
