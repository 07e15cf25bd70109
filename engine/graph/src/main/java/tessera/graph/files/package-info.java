/** The layout of a partition as files, which another worker or a later job adopts. */
package tessera.graph.files;
