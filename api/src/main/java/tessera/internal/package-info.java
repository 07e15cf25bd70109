/**
 * Helpers that the API's classes share with the engine and the bundled jobs. They are no part of
 * the API, and a job's jar cannot load them.
 */
package tessera.internal;
