/**
 * File systems and formats, behind the core's interfaces. {@link tessera.formats.Storage} is the
 * entry point.
 *
 * <p>The stores are {@code local}, {@code hdfs} and {@code s3}, the last two built on {@code
 * remote}. {@code records} reads text, CSV and Parquet from any of them, with {@code compression},
 * {@code codecs} and {@code parquet}. {@code edges} makes edges of those records, and {@code
 * generate} makes up data. {@code optional} loads the packages that need large libraries.
 */
package tessera.formats;
