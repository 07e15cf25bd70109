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
import java.util.function.DoubleToLongFunction;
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
import tessera.formats.expressions.Operator;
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

  /** One limb of a message that is summed, which is given by its position. */
  private record Part(int message, Limb limb) {}

  /** A pass that sends a part, or else the round itself. Either adds up what the last pass sent. */
  private record Sending(Step step, Optional<Part> arrived, Optional<Part> part) {}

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

  /** What each vertex got of the last {@link Part}. Present if any message is summed. */
  private final @Nullable LongTable limbSums;

  /** What each vertex has got of this round's earlier parts, by the message's position. */
  private final Map<Integer, DoubleTable> partialSums = new HashMap<>();

  private final Kernel<Sending> send;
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
            default -> Merge.sum();
          };
      tables.put(
          new Node.Variable(Source.RECEIVED, message.name()),
          job.doubles("message-" + message.name(), graph.vertices(), merge, Lifetime.ROUND));
      if (message.magnitude().isPresent()) {
        partialSums.put(
            plan.later.messages().indexOf(message),
            job.doubles("partial-" + message.name(), graph.vertices(), merge, Lifetime.ROUND));
      }
    }
    limbSums =
        partialSums.isEmpty()
            ? null
            : job.longs("limb", graph.vertices(), Merge.sum(), Lifetime.ROUND);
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
    send = job.kernel("send", Codec.ofRecord(Sending.class), this::send);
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

  /** A pass for each limb of each sum, and then the round. */
  void send(Controller controller, boolean first, Graph.Scope scope, double[] values) {
    Step step = new Step(first, scope, values.clone());
    List<Plan.Message> messages = phaseOf(step).messages();
    Optional<Part> arrived = Optional.empty();
    for (int at = 0; at < messages.size(); at++) {
      double left = messages.get(at).magnitude().map(total -> values[total.slot]).orElse(0.0);
      for (Limb limb = Limb.first(left); left > 0; limb = limb.next(left)) {
        Optional<Part> part = Optional.of(new Part(at, limb));
        controller.pass(send, new Sending(step, arrived, part));
        arrived = part;
        Tally greatest = Objects.requireNonNull(controller.get(tallies).orElseThrow().get(at));
        left = greatest.value() * (double) graph.edgeCount(controller);
      }
    }
    controller.round(send, new Sending(step, arrived, Optional.empty()));
  }

  private Plan.Phase phaseOf(Step step) {
    return step.first ? plan.first : plan.later;
  }

  private void send(Partition partition, Sending sending) {
    partialSums.forEach((message, partial) -> addUp(partition, sending, message, partial));
    if (sending.part.isPresent()) {
      tables.values().forEach(partition::keep);
      sendPart(partition, sending.step, sending.part.get());
    } else {
      storeAndSendExtremes(partition, sending.step);
    }
  }

  /** Carries a message's sums on to the next pass, or from the round into what is received. */
  private void addUp(Partition partition, Sending sending, int message, DoubleTable partial) {
    Limb limb =
        sending.arrived.filter(part -> part.message == message).map(Part::limb).orElse(null);
    if (limb == null && sending.part.isPresent()) {
      partition.keep(partial);
      return;
    }
    LongTable units = Objects.requireNonNull(limbSums);
    DoubleTable into =
        sending.part.isPresent() ? partial : tableOf(plan.later.messages().get(message));
    Consumer<Graph.Vertex> add =
        vertex ->
            vertex.update(
                into, vertex.get(partial) + (limb == null ? 0 : limb.valueOf(vertex.get(units))));
    partition.of(graph).forEachVertex(sending.step.scope, add);
  }

  private void sendPart(Partition partition, Step step, Part part) {
    Plan.Message message = phaseOf(step).messages().get(part.message);
    Evaluation value = new Evaluation(partition, step.values, List.of(message.value()));
    LongTable table = Objects.requireNonNull(limbSums);
    Tally greatestLeft = new Tally(Operator.MAX);
    DoubleToLongFunction units =
        whole -> {
          greatestLeft.add(Math.abs(part.limb.left(whole)));
          return part.limb.unitsOf(whole);
        };
    Graph.View own = partition.of(graph);
    if (message.route() == Plan.Route.ALONG) {
      own.sendAlong(
          table,
          step.scope,
          vertex -> vertex.outDegree() > 0 ? units.applyAsLong(value.at(vertex).get(0)) : 0);
    } else {
      LongTable.View targets = partition.of(table);
      value.forEachEdge(own, (target, whole) -> targets.update(target, units.applyAsLong(whole)));
    }
    partition.update(tallies, Map.of(part.message, greatestLeft));
  }

  private DoubleTable tableOf(Plan.Message message) {
    return table(new Node.Variable(Source.RECEIVED, message.name()));
  }

  private void storeAndSendExtremes(Partition partition, Step step) {
    Plan.Phase phase = phaseOf(step);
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
      if (message.magnitude().isPresent()) {
        continue;
      }
      DoubleTable table = tableOf(message);
      Evaluation value = new Evaluation(partition, step.values, List.of(message.value()));
      if (message.route() == Plan.Route.ALONG) {
        own.sendAlong(
            table,
            step.scope,
            vertex -> vertex.outDegree() > 0 ? value.at(vertex).get(0) : 0,
            _ -> {});
      } else {
        value.forEachEdge(own, partition.of(table)::update);
      }
    }
  }

  void write(Controller controller, boolean first, double[] values) {
    controller.pass(write, new Step(first, Graph.Scope.ALL_VERTICES, values));
  }

  private void write(Partition partition, Step step, Output.Lines lines) {
    List<Node> fields = phaseOf(step).state();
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

    /** Gives each edge's target the value of the first root along that edge. */
    void forEachEdge(Graph.View own, Graph.EdgeVisitor receiver) {
      own.forEachVertex(
          Graph.Scope.SOURCES,
          source -> {
            at(source);
            source.forEachEdge(
                (target, weight) -> receiver.visit(target, along(source, weight).get(0)));
          });
    }

    double get(int root) {
      return values[slots[root]];
    }
  }
}
