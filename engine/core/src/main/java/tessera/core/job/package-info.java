/** A job as every node builds it from its code and options, and what its rounds are told. */
package tessera.core.job;
