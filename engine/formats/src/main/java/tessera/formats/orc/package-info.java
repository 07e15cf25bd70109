/** Reads ORC. It is among the optional libraries. */
package tessera.formats.orc;
