/** The engine's scheduler and network on Netty's event loops, always over mutual TLS. */
package tessera.node.net;
