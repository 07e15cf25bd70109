/**
 * A crawler frontier: queues of URLs that crawlers add to and lease from, for as long as it runs.
 *
 * <p>A queue and all that belongs to it live in one partition. A command of the {@link
 * tessera.jobs.frontier.protocol} goes to that {@code FrontierPartition}, which keeps an object for
 * each queue and each live lease, but none for a URL.
 *
 * <ul>
 *   <li>What is saved: {@code FrontierTables}, written through one {@code Round}'s {@code Draft}s.
 *   <li>One queue: {@code Queue}, with its {@code Members} and its {@code Calendar}.
 *   <li>Leasing: the {@code Rota} says whose turn it is, a {@code Grant} takes URLs from them, and
 *       {@code Leases} holds those until their terms end.
 *   <li>Commands that arrive twice: {@code Completions} and {@code Receipts}.
 * </ul>
 */
package tessera.jobs.frontier;
