/**
 * The URLFrontier gRPC API in front of the frontier job. It runs in every controller, keeps no
 * state of its own, and is an ordinary client of the cluster. {@link tessera.gateway.Gateways} is
 * the way in, and loads nothing of gRPC until a frontier runs.
 */
package tessera.gateway;
