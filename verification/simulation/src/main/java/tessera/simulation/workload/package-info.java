/** The jobs that a simulated cluster runs, each with the right answer to hold it to. */
package tessera.simulation.workload;
