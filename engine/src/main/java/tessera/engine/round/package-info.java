/** One epoch, from both ends: orders go down the tree, steps run, and reports come back up. */
package tessera.engine.round;
