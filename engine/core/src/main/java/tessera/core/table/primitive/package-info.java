/**
 * Unboxed longs: merges on them, collections of them, and their place in arrays of bytes. Doubles
 * are stored and sent as longs too, so no table needs a second copy of any of this.
 */
package tessera.core.table.primitive;
