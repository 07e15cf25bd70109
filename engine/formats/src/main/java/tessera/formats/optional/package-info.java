/** Keeps large libraries off the class path until a job needs them. */
package tessera.formats.optional;
