/** JSON lines, through Jackson. Loaded with the optional libraries. */
package tessera.formats.json;
