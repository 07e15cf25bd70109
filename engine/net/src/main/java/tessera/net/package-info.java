/**
 * Real sockets, threads and clocks for servers and clients: Netty with mutual TLS, and the event
 * loop.
 */
package tessera.net;
