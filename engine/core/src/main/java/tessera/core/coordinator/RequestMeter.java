package tessera.core.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.coordinator.job.JobRun;
import tessera.core.coordinator.job.Jobs;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.RequestCounts;
import tessera.protocol.RequestCounts.Kind;
import tessera.protocol.TableInfo;
import tessera.protocol.spi.Scheduler;

/**
 * Counts and times one leader's answers to calls and lookups. Only serving jobs and tables that
 * exist have counts, so clients cannot make them grow. Runs on the event loop.
 */
final class RequestMeter {
  private static final class Tally {
    private final long[] byLatency = new long[RequestCounts.BOUNDS_MILLIS.size() + 1];
    private long failed;
    private long busy;
    private long items;
    private long nanos;

    void add(Reply reply, int itemCount, long tookNanos) {
      if (reply instanceof Reply.Served || reply instanceof Reply.Rows) {
        int bucket = 0;
        while (bucket < byLatency.length - 1
            && tookNanos > 1_000_000L * RequestCounts.BOUNDS_MILLIS.get(bucket)) {
          bucket++;
        }
        byLatency[bucket]++;
        items += itemCount;
        nanos += tookNanos;
      } else if (reply instanceof Reply.Busy
          || reply instanceof Reply.NotLeader
          || reply instanceof Reply.VersionGone) {
        busy++;
      } else {
        failed++;
      }
    }

    RequestCounts counts(Kind kind, String name) {
      List<Long> buckets = Arrays.stream(byLatency).boxed().toList();
      return new RequestCounts(kind, name, failed, busy, items, nanos, buckets);
    }
  }

  private final Scheduler scheduler;
  private final Jobs jobs;
  private final Catalog catalog;
  private final Map<String, Tally> calls = new TreeMap<>();
  private final Map<String, Tally> lookups = new TreeMap<>();

  RequestMeter(Scheduler scheduler, Jobs jobs, Catalog catalog) {
    this.scheduler = scheduler;
    this.jobs = jobs;
    this.catalog = catalog;
  }

  /** Returns where to send the reply to a request that has just arrived. */
  Consumer<Reply> counting(Request request, Consumer<Reply> client) {
    Optional<Tally> tally =
        switch (request) {
          case Request.Call call ->
              jobs.named(call.job()).filter(RequestMeter::serves).map(_ -> of(calls, call.job()));
          case Request.Lookup lookup ->
              catalog.info(lookup.version()).map(table -> of(lookups, table.name()));
          default -> Optional.empty();
        };
    if (tally.isEmpty()) {
      return client;
    }
    int items = request instanceof Request.Call call ? call.requests().size() : 0;
    long startNanos = scheduler.nowNanos();
    return reply -> {
      tally.get().add(reply, items, scheduler.nowNanos() - startNanos);
      client.accept(reply);
    };
  }

  /** Of every serving job and every table, even if nobody has asked it anything. */
  List<RequestCounts> counts() {
    List<RequestCounts> all = new ArrayList<>();
    servingJobs().forEach(name -> all.add(of(calls, name).counts(Kind.CALL, name)));
    tables().forEach(name -> all.add(of(lookups, name).counts(Kind.LOOKUP, name)));
    return all;
  }

  /** Drops the counts of jobs and tables that have gone. */
  void prune() {
    calls.keySet().removeIf(name -> jobs.named(name).filter(RequestMeter::serves).isEmpty());
    lookups.keySet().removeIf(name -> catalog.latest(name).isEmpty());
  }

  private Stream<String> servingJobs() {
    return jobs.all().stream().filter(RequestMeter::serves).map(JobRun::name);
  }

  private Stream<String> tables() {
    return catalog.latestVersions().map(TableInfo::name);
  }

  private static boolean serves(JobRun job) {
    return job.metadata().job().serves();
  }

  private static Tally of(Map<String, Tally> tallies, String name) {
    return tallies.computeIfAbsent(name, _ -> new Tally());
  }
}
