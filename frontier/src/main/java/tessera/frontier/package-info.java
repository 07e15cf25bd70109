/**
 * A crawler frontier: queues of URLs that crawlers add to and lease from, for as long as it runs.
 *
 * <p>A queue and all that belongs to it live in one partition. A command of the {@link
 * tessera.frontier.protocol} goes to that {@code FrontierPartition}, which keeps an object for each
 * crawl, each live lease and each queue in use. All else stays in the tables, and so may be on
 * disk.
 *
 * <ul>
 *   <li>What is saved: {@code FrontierTables}, written through one {@code RoundWrites}'s {@code
 *       WriteOverlay}s. Whatever has an order is a {@code BTree} in one of them.
 *   <li>One queue: {@code Queue}, with its {@code QueueSlots} and its {@code ScheduledUrls}. {@code
 *       Queues} finds it, and its {@code Crawl} counts it.
 *   <li>Leasing: the {@code QueueScheduler} says whose turn it is, a {@code LeaseBatch} takes URLs
 *       from them, and {@code Leases} holds those until their terms end.
 *   <li>Commands that arrive twice: {@code Completions} and {@code DeduplicationLog}.
 *   <li>What earlier releases stored: {@code FormerQueues} and {@code Conversion}.
 * </ul>
 */
package tessera.frontier;
