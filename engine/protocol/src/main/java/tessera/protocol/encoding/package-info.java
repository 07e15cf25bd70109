/** Numbers in byte arrays, as little-endian binary and as decimal text. */
package tessera.protocol.encoding;
