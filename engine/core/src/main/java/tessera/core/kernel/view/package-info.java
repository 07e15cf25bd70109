/**
 * Tables as a kernel sees them, by key. The views of numbers only turn values into bits and back.
 */
package tessera.core.kernel.view;
