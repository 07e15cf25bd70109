/** Adapters to the compression libraries. Loaded with the optional libraries. */
package tessera.formats.codecs;
