/** The same jobs on Spark, to be timed beside Tessera. */
package peers;
