/** Reusable buffers that codecs write to and read from. For the engine; jobs cannot see them. */
package tessera.api.encoding;
