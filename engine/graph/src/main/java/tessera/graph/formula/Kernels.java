package tessera.graph.formula;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.DoubleTable;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphColumn;
import tessera.graph.VertexIds;
import tessera.graph.formula.Node.Extent;
import tessera.graph.formula.Node.Source;

/** The tables of a {@link Plan}, and the kernels that compute its nodes for vertices and edges. */
final class Kernels {
  /** Each has, by slot, the values of the nodes that all vertices share. */
  private record Measure(List<Integer> totals, double[] values) {}

  private record Step(boolean first, Graph.Scope scope, double[] values) {}

  private final Plan plan;
  private final Graph graph;

  /** By their variables. */
  private final Map<Node.Kind, DoubleTable> tables = new HashMap<>();

  private final Map<String, GraphColumn> columns = new HashMap<>();
  private final Map<List<Node>, Routine> routines = new ConcurrentHashMap<>();
  private final @Nullable LongTable inDegrees;
  private final Optional<Kernel<Codec.Nothing>> countInDegrees;
  private final Aggregate<Map<Integer, Tally>> tallies;
  private final Kernel<Measure> measure;
  private final Kernel<Step> send;
  private final Kernel<Step> write;

  Kernels(Tables job, Plan plan, Graph graph, Output output) {
    this.plan = plan;
    this.graph = graph;
    plan.columns.forEach(
        (name, mention) -> columns.put(name, GraphColumn.declare(job, graph, name, mention)));
    for (Plan.Message message : plan.later.messages()) {
      Merge.OfDoubles merge =
          switch (message.merge()) {
            case MIN -> Merge.min();
            case MAX -> Merge.max();
            default -> Merge.exactSum(1);
          };
      tables.put(
          new Node.Variable(Source.RECEIVED, message.name()),
          job.doubles("message-" + message.name(), graph.vertices(), merge, Lifetime.ROUND));
    }
    for (Node state : plan.later.stored().keySet()) {
      tables.put(
          state.kind,
          job.doubles("state-" + state.name(), graph.vertices(), Merge.max(), Lifetime.ROUND));
    }
    inDegrees =
        plan.variables(Source.IN_DEGREE).isEmpty()
            ? null
            : job.longs("in-degrees", graph.vertices(), Merge.sum());
    countInDegrees =
        Optional.ofNullable(inDegrees)
            .map(
                table ->
                    job.kernel(
                        "count-in-degrees",
                        partition -> partition.of(graph).sendAlong(table, _ -> 1)));
    tallies =
        job.aggregate(
            "totals",
            Codec.mapOf(Codec.INT, Tally.CODEC),
            (one, other) -> {
              Map<Integer, Tally> both = new HashMap<>(one);
              other.forEach((slot, tally) -> both.merge(slot, tally, Tally::merge));
              return both;
            });
    measure = job.kernel("measure", Codec.ofRecord(Measure.class), this::measure);
    send = job.kernel("send", Codec.ofRecord(Step.class), this::send);
    write =
        job.kernel(
            "write",
            Codec.ofRecord(Step.class),
            (partition, step) -> write(partition, step, partition.of(output)));
  }

  void prepare(Controller controller) {
    countInDegrees.ifPresent(controller::pass);
  }

  /** Fills the slots of some totals, in one pass. */
  void measure(Controller controller, List<Node> totals, double[] values) {
    controller.pass(
        measure, new Measure(totals.stream().map(total -> total.slot).toList(), values.clone()));
    controller.get(tallies).orElseThrow().forEach((slot, tally) -> values[slot] = tally.value());
  }

  private void measure(Partition partition, Measure wanted) {
    tables.values().forEach(partition::keep);
    for (Graph.Scope scope : Graph.Scope.values()) {
      List<Node> totals =
          wanted.totals.stream()
              .map(plan.formulas::at)
              .filter(
                  total -> ((Node.Total) total.kind).ofSources() == (scope == Graph.Scope.SOURCES))
              .toList();
      if (!totals.isEmpty()) {
        measure(partition, scope, totals, wanted.values);
      }
    }
  }

  private void measure(Partition partition, Graph.Scope scope, List<Node> totals, double[] values) {
    List<Node> operands = totals.stream().map(total -> total.operands.getFirst()).toList();
    Evaluation terms = new Evaluation(partition, values, operands);
    Tally[] own = new Tally[totals.size()];
    boolean[] ofEdges = new boolean[own.length];
    for (int at = 0; at < own.length; at++) {
      own[at] = new Tally(((Node.Total) totals.get(at).kind).operator());
      ofEdges[at] = operands.get(at).extent == Extent.EDGE;
    }
    Consumer<Graph.Vertex> add =
        vertex -> {
          terms.at(vertex);
          for (int at = 0; at < own.length; at++) {
            int term = at;
            if (ofEdges[at]) {
              vertex.forEachEdge(
                  (_, weight) -> own[term].add(terms.along(vertex, weight).get(term)));
            } else {
              own[at].add(terms.get(at));
            }
          }
        };
    partition.of(graph).forEachVertex(scope, add);
    IntStream.range(0, own.length)
        .forEach(at -> partition.update(tallies, Map.of(totals.get(at).slot, own[at])));
  }

  void send(Controller controller, boolean first, Graph.Scope scope, double[] values) {
    controller.round(send, new Step(first, scope, values.clone()));
  }

  private void send(Partition partition, Step step) {
    Plan.Phase phase = step.first ? plan.first : plan.later;
    Graph.View own = partition.of(graph);
    if (!phase.stored().isEmpty()) {
      DoubleTable[] into =
          phase.stored().keySet().stream()
              .map(state -> table(state.kind))
              .toArray(DoubleTable[]::new);
      Evaluation state =
          new Evaluation(partition, step.values, new ArrayList<>(phase.stored().values()));
      own.forEachVertex(
          vertex -> {
            state.at(vertex);
            for (int at = 0; at < into.length; at++) {
              vertex.update(into[at], state.get(at));
            }
          });
    }
    for (Plan.Message message : phase.messages()) {
      DoubleTable table = table(new Node.Variable(Source.RECEIVED, message.name()));
      Evaluation value = new Evaluation(partition, step.values, List.of(message.value()));
      if (message.route() == Plan.Route.ALONG) {
        own.sendAlong(
            table,
            step.scope,
            vertex -> vertex.outDegree() > 0 ? value.at(vertex).get(0) : 0,
            _ -> {});
      } else {
        DoubleTable.View targets = partition.of(table);
        own.forEachVertex(
            Graph.Scope.SOURCES,
            source -> {
              value.at(source);
              source.forEachEdge(
                  (target, weight) -> targets.update(target, value.along(source, weight).get(0)));
            });
      }
    }
  }

  void write(Controller controller, boolean first, double[] values) {
    controller.pass(write, new Step(first, Graph.Scope.ALL_VERTICES, values));
  }

  private void write(Partition partition, Step step, Output.Lines lines) {
    List<Node> fields = (step.first ? plan.first : plan.later).state();
    Evaluation state = new Evaluation(partition, step.values, fields);
    VertexIds ids = partition.of(graph).ids();
    Consumer<Graph.Vertex> writeLine =
        vertex -> {
          state.at(vertex);
          ids.write(lines, vertex.id());
          for (int at = 0; at < fields.size(); at++) {
            lines.add(state.get(at));
          }
          lines.endLine();
        };
    partition.of(graph).forEachVertex(writeLine);
  }

  private DoubleTable table(Node.Kind variable) {
    return Objects.requireNonNull(tables.get(variable));
  }

  private ToDoubleFunction<Graph.Vertex> reader(Partition partition, Node.Variable variable) {
    return switch (variable.source()) {
      case OUT_DEGREE -> vertex -> (double) vertex.outDegree();
      case OUT_WEIGHT -> Graph.Vertex::outWeight;
      case IN_DEGREE -> vertex -> (double) vertex.get(Objects.requireNonNull(inDegrees));
      case COLUMN -> partition.of(Objects.requireNonNull(columns.get(variable.name())))::getDouble;
      case HAS_ID -> {
        OptionalLong id = partition.of(graph).ids().parse(variable.name());
        yield vertex -> id.isPresent() && id.getAsLong() == vertex.id() ? 1 : 0;
      }
      default -> {
        IntToDoubleFunction values = partition.of(graph).valuesOf(table(variable));
        yield vertex -> values.applyAsDouble(vertex.index());
      }
    };
  }

  /** Some nodes, as one kernel computes them for one vertex or edge after another. */
  private final class Evaluation {
    private final double[] values;
    private final int[] slots;
    private final ToDoubleFunction<?>[] readers;
    private final Routine ofVertex;
    private final Routine ofEdge;
    private final int weightSlot;

    Evaluation(Partition partition, double[] shared, List<Node> roots) {
      values = shared.clone();
      slots = roots.stream().mapToInt(root -> root.slot).toArray();
      readers = new ToDoubleFunction<?>[values.length];
      List<Node> forVertex = new ArrayList<>();
      List<Node> forEdge = new ArrayList<>();
      for (Node node : plan.formulas.under(roots, each -> each.extent != Extent.GRAPH)) {
        if (node.extent == Extent.VERTEX) {
          forVertex.add(node);
          if (node.kind instanceof Node.Variable variable) {
            readers[node.slot] = reader(partition, variable);
          }
        } else if (node.extent == Extent.EDGE && node != plan.weight) {
          forEdge.add(node);
        }
      }
      ofVertex = routines.computeIfAbsent(forVertex, Routine::of);
      ofEdge = routines.computeIfAbsent(forEdge, Routine::of);
      weightSlot = plan.weight.slot;
    }

    Evaluation at(Graph.Vertex vertex) {
      ofVertex.run(values, readers, vertex);
      return this;
    }

    /** For an edge of the vertex that it is at. */
    Evaluation along(Graph.Vertex source, double weight) {
      values[weightSlot] = weight;
      ofEdge.run(values, readers, source);
      return this;
    }

    double get(int root) {
      return values[slots[root]];
    }
  }
}
