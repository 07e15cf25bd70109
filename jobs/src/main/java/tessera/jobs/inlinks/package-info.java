/** Each page's best backlinks. */
package tessera.jobs.inlinks;
