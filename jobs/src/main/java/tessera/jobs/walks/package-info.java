/** Random walks, as an example of messages. */
package tessera.jobs.walks;
