package tessera.engine.node;

import java.util.List;

/**
 * Who a controller is.
 *
 * @param dashboard its dashboard's URL, or empty
 * @param controllers every controller's address, its own included
 */
public record ControllerSettings(
    String name, long pid, String stateDirectory, String dashboard, List<String> controllers) {}
