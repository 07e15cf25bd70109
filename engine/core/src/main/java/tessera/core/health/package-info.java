/**
 * Failure detection: which workers are alive, reachable and fast enough. A wrong decision here
 * costs time but cannot change a result, because every change of members starts a new epoch.
 */
package tessera.core.health;
