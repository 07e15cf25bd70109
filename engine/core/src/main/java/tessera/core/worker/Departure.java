package tessera.core.worker;

import tessera.protocol.Message.HandOver;

/** Why a worker that has given notice should end now, and what the leader has just told it. */
public record Departure(String why, HandOver handOver) {}
