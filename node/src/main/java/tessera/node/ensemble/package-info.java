/** ZooKeeper inside the controllers, guarded against members that return with an old disk. */
package tessera.node.ensemble;
