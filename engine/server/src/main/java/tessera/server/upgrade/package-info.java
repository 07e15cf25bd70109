/** Reads what earlier releases left in a node's state directory. */
package tessera.server.upgrade;
