package tessera.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import tessera.api.Codec;

/**
 * A connection to a cluster. Safe for any number of threads.
 *
 * <pre>{@code
 * try (Client client = Client.connect(Path.of("prod"))) {
 *   client.run("pagerank", "--input", "links", "--publish", "ranks").await();
 *   List<Row> best = client.published("ranks").top(10);
 * }
 * }</pre>
 *
 * <p>It finds the leading controller, follows a change of leader, and repeats each request until it
 * is answered or its time is up: a minute, unless {@link #withTimeout} says otherwise. A request
 * that fails throws {@link RequestException}, which says whether it may have counted. Futures
 * complete on one thread of the client's, so a callback must not wait for another of them.
 */
public abstract class Client implements AutoCloseable {
  Client() {}

  /**
   * Uses the addresses and credentials that {@code cluster up}, {@code init} or {@code grant}
   * wrote. Returns at once: the cluster need not be up yet.
   */
  public static Client connect(Path clusterDirectory) throws IOException {
    return ProtocolClient.connect(clusterDirectory);
  }

  /** The same connection with another limit on each request. Closing either closes both. */
  public abstract Client withTimeout(Duration limit);

  /**
   * The same connection, through which jobs, tables and graphs that other credentials own can be
   * cancelled, dropped and replaced, as with {@code --any-owner}.
   */
  public abstract Client anyOwner();

  /** Submits a bundled job with its options, written as for {@code tessera run}. */
  public final JobHandle run(String job, String... options) {
    return run(new JobRequest(job, options));
  }

  /** Returns once the cluster has accepted the job, which then outlives this client. */
  public abstract JobHandle run(JobRequest request);

  /** The job that now has this name, whoever submitted it. */
  public abstract JobHandle job(String name);

  /** A service of a running job. The name and codecs are those that the job declared. */
  public abstract <Q, R> ServiceClient<Q, R> service(
      String job, String service, Codec<Q> requestCodec, Codec<R> replyCodec);

  /** A table of longs that a running job serves. */
  public abstract TableClient table(String job, String table);

  /** A published table. Keep it for many lookups: it remembers the version, and batches them. */
  public abstract PublishedTable published(String name);

  /** Removes a published table. Jobs and snapshots that are reading it can go on. */
  public abstract void dropTable(String name);

  /** The graphs that the cluster keeps, in the order of their names. */
  public abstract List<KeptGraph> graphs();

  /** The kept graph of this name, if there is one. */
  public final Optional<KeptGraph> graph(String name) {
    return graphs().stream().filter(graph -> graph.name().equals(name)).findFirst();
  }

  /** Removes a kept graph with its columns. Jobs that are reading it can go on. */
  public abstract void dropGraph(String name);

  /** Removes some of a kept graph's columns, all at once. */
  public abstract void dropColumns(String graph, List<String> columns);

  /** Waits for one of this client's futures, and throws its {@link RequestException} unwrapped. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Fails whatever is still unanswered. Closing again does nothing. */
  @Override
  public abstract void close();
}
