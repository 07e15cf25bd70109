package tessera.core.coordinator;

import java.util.List;
import java.util.Map;
import tessera.protocol.Status;

/**
 * The controllers as one of them hears them, which it can say without a leader.
 *
 * @param answering with itself, in the order of their names
 * @param silent the others' addresses, by name
 * @param needed how many must run for one to lead
 */
public record ControllerView(
    List<Status.ControllerInfo> answering, Map<String, String> silent, int needed) {}
