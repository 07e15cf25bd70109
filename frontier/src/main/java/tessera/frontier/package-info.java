/**
 * A crawler frontier: queues of URLs that crawlers add to and lease from, for as long as it runs.
 *
 * <p>A queue and all that belongs to it live in one partition. A command of the {@link
 * tessera.frontier.protocol} goes to that {@code FrontierPartition}, which keeps an object for each
 * queue and each live lease, but none for a URL.
 *
 * <ul>
 *   <li>What is saved: {@code FrontierTables}, written through one {@code RoundWrites}'s {@code
 *       WriteOverlay}s.
 *   <li>One queue: {@code Queue}, with its {@code QueueSlots} and its {@code ScheduledUrls}.
 *   <li>Leasing: the {@code QueueScheduler} says whose turn it is, a {@code LeaseBatch} takes URLs
 *       from them, and {@code Leases} holds those until their terms end.
 *   <li>Commands that arrive twice: {@code Completions} and {@code DeduplicationLog}.
 *   <li>Queues that an earlier release stored under other keys: {@code Conversion}.
 * </ul>
 */
package tessera.frontier;
