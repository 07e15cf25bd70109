/** The engine's record, and the choice of the controller that holds it, on any ZooKeeper. */
package tessera.node.record;
