/** Weakly connected components. */
package tessera.jobs.components;
