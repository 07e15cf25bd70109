/**
 * Building blocks on top of a {@link tessera.protocol.spi.Scheduler}: tasks that end together with
 * their epoch, queues of work for a bounded number of them, and the ticks that timeouts count.
 */
package tessera.core.task;
