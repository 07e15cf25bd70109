/** The rows and keys of published tables, as they are stored and as clients receive them. */
package tessera.protocol.rows;
