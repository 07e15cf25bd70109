/** The messages that nodes exchange, and how they and the record become bytes. */
package tessera.engine.wire;
