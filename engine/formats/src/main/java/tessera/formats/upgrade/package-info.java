/**
 * Recognises the records and vectors of a serving job that an earlier release began, before those
 * are saved.
 */
package tessera.formats.upgrade;
