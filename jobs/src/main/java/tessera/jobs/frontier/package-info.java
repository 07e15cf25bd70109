/**
 * A crawler frontier: queues of URLs that crawlers add to and lease from, for as long as it runs.
 *
 * <p>A queue and all that belongs to it live in one partition. A {@link
 * tessera.jobs.frontier.Command} goes to that partition's {@code Shard}, which keeps an object for
 * each queue and each live lease, but none for a URL. {@code FrontierTables} lists what is saved.
 */
package tessera.jobs.frontier;
