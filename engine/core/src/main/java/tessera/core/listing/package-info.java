/**
 * The one listing of a job's input. The driver takes it before the first load ({@link
 * tessera.core.listing.Lister}), the leader records it, and in every epoch the input tables see the
 * store as it was then ({@link tessera.core.listing.ListedFiles}).
 */
package tessera.core.listing;
