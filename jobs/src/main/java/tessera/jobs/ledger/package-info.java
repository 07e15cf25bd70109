/** A job whose output shows from outside that every update was merged exactly once. */
package tessera.jobs.ledger;
