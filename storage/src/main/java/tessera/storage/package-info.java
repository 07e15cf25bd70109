/**
 * File systems and formats, behind the engine's ports. {@link tessera.storage.Storage} is the way
 * in.
 *
 * <p>The stores are {@code local}, {@code hdfs} and {@code s3}, the last two built on {@code
 * remote}. {@code links} and {@code parquet} read and write formats over any of them, and {@code
 * generate} makes up data. {@code optional} loads the packages that need large libraries.
 */
package tessera.storage;
