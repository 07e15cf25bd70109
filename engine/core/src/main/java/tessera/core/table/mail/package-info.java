/**
 * Mailboxes. A thread's {@link tessera.core.table.mail.MailSender} collects messages by partition,
 * and sends each full buffer as a packed <em>run</em>. The receiving {@link
 * tessera.core.table.mail.MailPartition} appends runs unopened to a {@link
 * tessera.core.table.mail.Spool}, which is also what checkpoints save. Messages are sorted only
 * when a kernel reads them ({@link tessera.core.table.mail.SortedMessages}).
 *
 * <p>Unpacked messages lie end to end in an array of longs, each its key and then its values. That
 * number of longs is the <em>stride</em>.
 */
package tessera.core.table.mail;
