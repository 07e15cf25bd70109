/** Cuts link files into splits and decodes them, over any store. */
package tessera.storage.links;
