/**
 * K-means. Start at {@link tessera.jobs.kmeans.KMeans}.
 *
 * <p>{@code Simd} alone uses the Vector API, and only kernels reach it, so that a controller or a
 * command can declare the job without the incubator module.
 */
package tessera.jobs.kmeans;
