/**
 * Who is alive, and who is fit for work. A wrong verdict here costs time and never an answer,
 * because every change of members starts a new epoch.
 */
package tessera.core.coordinator.membership;
