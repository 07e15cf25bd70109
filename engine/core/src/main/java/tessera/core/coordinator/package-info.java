/**
 * A controller: it listens to workers, and while it leads it also runs the jobs and answers
 * clients. Start at {@link tessera.core.coordinator.ControllerNode}.
 */
package tessera.core.coordinator;
