/** Compressed streams: recognising them, reading them and writing them. */
package tessera.formats.compression;
