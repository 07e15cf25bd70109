/** What goes wrong, and when. */
package tessera.simulation.fault;
