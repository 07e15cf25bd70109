/** Counts the words in text. */
package tessera.jobs.wordcount;
