/** Reads Common Crawl's WAT files. It is among the optional libraries. */
package tessera.formats.wat;
