/**
 * File systems and formats, behind the engine's ports. {@link tessera.storage.Storage} is the way
 * in.
 */
package tessera.storage;
