/**
 * The record serializer, and reusable buffers that codecs write to and read from. Internal to
 * Tessera; jobs cannot see them.
 */
package tessera.api.encoding;
