/** Loading, as steps that a {@code Loader} directs and each worker's {@code WorkerLoader} takes. */
package tessera.graph.load;
