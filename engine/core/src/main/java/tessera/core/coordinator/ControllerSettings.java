package tessera.core.coordinator;

import java.util.List;

/**
 * A controller's identity and configuration.
 *
 * @param incarnation a random number for this process
 * @param dashboard its dashboard's URL, or empty
 * @param controllers every controller's address, its own included
 */
public record ControllerSettings(
    String name,
    long incarnation,
    long pid,
    String stateDirectory,
    String dashboard,
    List<String> controllers) {}
