package tessera.graph.formula;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import tessera.api.BadInputException;
import tessera.api.Column;
import tessera.api.Controller;
import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.formats.expressions.Arithmetic;
import tessera.formats.expressions.Operator;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.GraphInput.Use;
import tessera.graph.formula.Node.Extent;
import tessera.graph.formula.Node.Source;

/**
 * Gives each vertex a state by formulas, and in each round sends messages along the edges and
 * updates the state from them, as Pregel does. Without rounds it only computes columns.
 */
public final class Iterate implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Iteration iteration = Iteration.from(options);
    Plan plan = new Plan(iteration);
    List<Column> columns = new ArrayList<>(List.of(Column.id("id")));
    iteration.state().keySet().forEach(name -> columns.add(Column.float64(name)));
    Output output = tables.output(columns);
    GraphInput input = GraphInput.from(options, useOf(plan)).writtenTo(output);
    Graph graph = Graph.declare(tables, "links", plan.weighted ? input.withWeights() : input);
    Kernels kernels = new Kernels(tables, plan, graph, output);
    return controller -> new Run(controller, plan, graph, kernels).iterate(iteration);
  }

  private static Use useOf(Plan plan) {
    List<Plan.Route> routes = plan.later.messages().stream().map(Plan.Message::route).toList();
    boolean along =
        routes.contains(Plan.Route.ALONG) || !plan.variables(Source.IN_DEGREE).isEmpty();
    if (routes.contains(Plan.Route.EACH_EDGE)) {
      return along ? Use.BOTH : Use.FOLLOW;
    }
    return along ? Use.SEND_ALONG : Use.VERTICES;
  }

  /** The program, which computes the nodes that all vertices share. */
  private static final class Run {
    private final Controller controller;
    private final Plan plan;
    private final Graph graph;
    private final Kernels kernels;
    private final double[] values;

    /** The nodes that need no further pass in this round. */
    private final BitSet known = new BitSet();

    private long round;

    Run(Controller controller, Plan plan, Graph graph, Kernels kernels) {
      this.controller = controller;
      this.plan = plan;
      this.graph = graph;
      this.kernels = kernels;
      values = new double[plan.formulas.size()];
    }

    void iterate(Iteration iteration) {
      controller.expectRounds(plan.until.isPresent() ? 0 : iteration.rounds());
      kernels.prepare(controller);
      resolve(List.copyOf(plan.idCounts.values()));
      plan.idCounts.forEach(
          (id, count) -> {
            if (values[count.slot] == 0) {
              controller.warn("no vertex has the id " + id);
            }
          });
      boolean needsSinks = plan.needsSinks();
      while (!isOver(iteration)) {
        send(
            needsSinks || round + 1 == iteration.rounds()
                ? Graph.Scope.ALL_VERTICES
                : Graph.Scope.SOURCES);
      }
      resolve(phase().state());
      kernels.write(controller, round == 0, values);
    }

    private Plan.Phase phase() {
      return round == 0 ? plan.first : plan.later;
    }

    /** The same passes measure what another round would need. */
    private boolean isOver(Iteration iteration) {
      boolean atLimit = round == iteration.rounds();
      List<Node> conditions = plan.until.filter(_ -> round > 0).stream().toList();
      List<Node> wanted = new ArrayList<>(atLimit ? List.of() : phase().forRound());
      wanted.addAll(conditions);
      resolve(wanted);
      boolean met =
          conditions.stream().anyMatch(condition -> Arithmetic.isTrue(values[condition.slot]));
      if (atLimit && !met && iteration.until().isPresent()) {
        controller.warn(
            "did not converge: \"%s\" is still false after %d rounds (raise --rounds)"
                .formatted(iteration.until().get(), round));
      }
      return met || atLimit;
    }

    private void send(Graph.Scope scope) {
      for (Plan.Message message : phase().messages()) {
        double magnitude = message.magnitude().map(total -> values[total.slot]).orElse(0.0);
        if (!Double.isFinite(2 * magnitude)) {
          throw new BadInputException(
              "what round %d sends adds up to %s, and a sum takes only finite numbers; look for a division by 0, or values that grow without end"
                  .formatted(round + 1, magnitude));
        }
      }
      kernels.send(controller, round == 0, scope, values);
      double[] before = values.clone();
      phase().carried().forEach((variable, value) -> values[variable.slot] = before[value.slot]);
      round++;
      for (int slot = 0; slot < values.length; slot++) {
        known.set(slot, known.get(slot) && !plan.formulas.at(slot).varies());
      }
    }

    /** Computes the shared nodes under these, with a pass for each depth of nested totals. */
    private void resolve(List<Node> roots) {
      List<Node> totals = new ArrayList<>();
      for (Node node : plan.formulas.under(roots, each -> !known.get(each.slot))) {
        if (known.get(node.slot)
            || !node.operands.stream().allMatch(each -> known.get(each.slot))) {
          continue;
        }
        if (node.kind instanceof Node.Total) {
          totals.add(node);
        } else {
          values[node.slot] = node.extent == Extent.GRAPH ? valueOf(node) : 0;
          known.set(node.slot);
        }
      }
      if (!totals.isEmpty()) {
        kernels.measure(controller, totals, values);
        totals.forEach(total -> known.set(total.slot));
        resolve(roots);
      }
    }

    private double valueOf(Node node) {
      double[] of = node.operands.stream().mapToDouble(operand -> values[operand.slot]).toArray();
      return switch (node.kind) {
        case Node.Literal literal -> literal.value();
        case Node.Call call when call.operator() == Operator.IF ->
            Arithmetic.isTrue(of[0]) ? of[1] : of[2];
        case Node.Call call ->
            Arithmetic.of(call.operator()).applyAsDouble(of[0], of[of.length - 1]);
        case Node.Variable _ when node.is(Source.VERTEX_COUNT) ->
            (double) graph.vertexCount(controller);
        case Node.Variable _ when node.is(Source.EDGE_COUNT) ->
            (double) graph.edgeCount(controller);
        case Node.Variable _ when node.is(Source.ROUND) -> (double) round;
        case Node.Variable _, Node.Total _ -> values[node.slot];
      };
    }
  }
}
