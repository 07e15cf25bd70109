/** Synthetic graphs. Each link is a function of its number, so any machine can make any part. */
package tessera.storage.generate;
