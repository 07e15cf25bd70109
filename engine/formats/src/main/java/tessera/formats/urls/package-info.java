/** The one policy by which ranking and the frontier tell whether two spellings name one host. */
package tessera.formats.urls;
