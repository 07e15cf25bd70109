/** Runs many slow file operations side by side. */
package tessera.storage.parallel;
