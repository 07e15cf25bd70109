/**
 * Runs a cluster as one YARN application, with each controller and worker in a container.
 *
 * <p>{@link tessera.yarn.YarnCluster} is the submitting side, and {@link
 * tessera.yarn.ApplicationMaster} keeps the containers running. The two communicate only through
 * the files of a {@link tessera.yarn.StagingDirectory}.
 */
package tessera.yarn;
