/**
 * The URLFrontier gRPC API in front of the frontier job. It runs in a child process of every
 * controller, keeps no state of its own, and is an ordinary client of the cluster. Start at {@link
 * tessera.frontier.grpc.FrontierSidecar}.
 */
package tessera.frontier.grpc;
