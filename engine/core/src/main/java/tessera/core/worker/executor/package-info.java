/** An executor: the process in which one job runs its kernels on one worker. */
package tessera.core.worker.executor;
